# A prune forgot the void of a `too_old` transfer

Found by a model that read the code.

## How it showed

In a unit test, a transfer got 410 and was pruned with `lost=true`, as its problem asks. After a restore, another outbox paid it.

## Cause

The prune removed the row, which was all that would have sent a void.

## Fix

The row stops being a problem, but stays for `--keep`, like that of a name that was too old when it came.

## Test

`TestATooOldTransferThatIsPrunedKeepsItsVoidForARestore`.

## Cost

Such a row counts as `cancelled` until a later prune.
