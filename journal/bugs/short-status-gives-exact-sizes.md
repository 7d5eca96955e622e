# The short status gave exact sizes

Found by a black-box test by a model that had not written the code.

## How it showed

An unproved validator told anybody its log's exact size, which the metrics round on purpose.

## Cause

The short status copied the figures of storage whole.

## Fix

It rounds them with the metrics' function.

## Test

`TestTheShortStatusGivesNoExactSize` fails without it. The script is `test/known/fixed/short-status-gives-exact-sizes.py`.

## Cost

None.
