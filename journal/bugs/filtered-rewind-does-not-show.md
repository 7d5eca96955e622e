# With a filter, `--rewind` did not show where to undo

Found by a black-box test by a model that had not written the code.

## How it showed

A tail of one gateway printed positions 19, 20, 26 and 27 across a restore that had kept 10. Its reader kept ten undone records.

## Cause

Going back shows only in the next record's position, and with a filter that may lie past the old end.

## Fix

With a filter the command exits with 8 and names the position, as it does without `--rewind`.

## Test

`TestAReaderIsStoppedByARecoveryOrRewinds`.

## What else was weighed or tried

A marker line in the output would be taken for a record by every reader that exists.

## Cost

A filtered reader must handle exit code 8.
