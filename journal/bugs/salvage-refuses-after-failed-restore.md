# A salvage refused after a failed restore of the same backup

It was found by a black-box test by a model that had not written the code.

## How it showed

A restore failed on the backup's last entry and advised `--salvage`, which said that the folder held a restore of another backup.

## Cause

The label names the last entry, and a salvage may end earlier.

## Fix

A salvage copies everything anew, so it ignores that field.

## Test

`TestEveryRestoreAndSalvageKeepsItsWord` met it by itself, and failed before the fix.

## What was tried

Nothing else.

## Cost

None.
