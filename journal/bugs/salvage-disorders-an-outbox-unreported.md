# An outbox did not report that a salvage had put its transfers out of order

Found by a black-box test by a model that had not written the code.

## How it showed

A salvage lost the eleventh of 60 transfers. The outbox sent it again behind the sixtieth, and listed no problem. Release 0.4.0 did.

## Cause

c06aff3c removed the report with its tests.

## Fix

After a salvage, a payment that keeps a position below that of the one before it puts both in the notice `REVERSED` (`outbox/resent.go`).

## Test

`TestTransfersThatASalvagePutsOutOfOrderAreAProblem`. The script is `test/known/fixed/salvage-disorders-an-outbox-unreported.py`.

## Cost

One field in the catalog. Rows from before 0.5.0 have no flag to spare, and are not followed.
