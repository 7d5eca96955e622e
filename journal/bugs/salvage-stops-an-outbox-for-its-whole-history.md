# After a salvage, an outbox sent nothing until it had looked up every old reference

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox remembered 300,000 paid references. For over 40 s after a salvage it sent nothing, and answered 200 for a transfer that the restore had undone.

## Cause

A salvage puts nearly every position in doubt. The recovery looked up each row without a payload, oldest first, before it sent anything.

## Fix

It first marks what can be sent again, which needs no lookup. It then looks up 512 rows, and leaves the rest to run beside the sender (`outbox/doubt.go`). A request for a row in doubt has it looked up at once, or gets 503.

## Test

`TestASalvageHoldsNoTransferUpBehindALongHistory`. The script is `test/known/fixed/salvage-stops-an-outbox-for-its-whole-history.py`.

## Cost

One field in the catalog. Until the doubts are cleared, no payload expires and the status lists a problem.
