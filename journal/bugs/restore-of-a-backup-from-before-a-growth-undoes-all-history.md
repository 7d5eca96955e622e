# A restore of a backup from before a growth had readers undo everything

Found by a black-box test by a model that had not written the code.

## How it showed

A backup held every record, and a growth followed it. After its restore a reader was told to undo all after position 0, and then got `trimmed`.

## Cause

Readers' cursors name the growth's epoch, which the restored log has never heard of. It holds the same bytes whether that epoch was a growth of its own parent or another restore, so only the cursor can tell.

## Fix

[A cursor names its stretch of history](../snapshots-from-before-a-growth.md#a-cursor-names-its-stretch-of-history), which a growth keeps. That entry has the options and the costs. We had thought that a cursor had no room. But it need not name the parent or the growth's position, since a growth holds all of any true backup of its parent.

## What remains

A power cut between the backup and the read has the same effect as before. `test/known/bugs/restore-from-before-a-growth-and-a-power-cut-undoes-all-history.py` shows that.

## Test

`TestARestoreFromBeforeAGrowthKeepsWhatItsBackupHolds`, `TestABackupOfSuchSnapshotsKeepsNothingOfTheGrowth` and `test/known/fixed/restore-of-a-backup-from-before-a-growth-undoes-all-history.py`.
