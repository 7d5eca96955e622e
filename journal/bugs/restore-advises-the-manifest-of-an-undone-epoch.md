# A restore advised the manifest of an undone epoch

It was found by a black-box test by a model that had not written the code.

## How it showed

After a second restore was given up, the advised manifest lost all 20 writes of the last working cluster.

## Cause

[The first fix](abandoned-restore-hides-the-archives-end.md) chose the longest earlier epoch.

## Fix

It chooses the newest that had records of its own.

## Test

`TestARestoreThatWasGivenUpHidesTheLastEpochThatHadRecords`, which failed before the fix.

## Cost

None.
