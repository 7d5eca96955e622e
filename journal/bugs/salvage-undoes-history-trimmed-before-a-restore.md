# A salvage undid history that was trimmed before an earlier restore

It was found by a black-box test by a model that had not written the code.

## How it showed

A log that started late was restored with `--all-history`. Its next backup lost its first file, and the salvage filled every position from 1 with a stand-in. A trimmed write then committed again.

## Cause

That restore leaves no trim point, and the salvage took this to mean that the cluster held every record.

## Fix

The salvage takes the place where the backup's label says that it began for the trim point, if that is later.

## Test

`TestASalvageUndoesNothingBeforeARestoredLogsStart`, which failed before the fix.

## What was tried

Keeping a trim point in the restore would not help logs that are restored already.

## Cost

None.
