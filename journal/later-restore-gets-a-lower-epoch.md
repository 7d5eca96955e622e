# A second restore got a lower epoch

It was found by a black-box test by a model that had not written the code.

## How it showed

One backup was restored twice, the second time under a slower clock. A folder from the first restore then stopped the second's cluster.

## Cause

An epoch is the time, and a backup knows nothing of the epochs that were begun from it.

## Fix

A restore or a recovery notes its epoch beside the configuration, and goes above any that it finds there. **That mends it only for one host.** A second restore on another still needs `--epoch-above`, as `test/known/bugs/later-restore-gets-a-lower-epoch.py` shows.

## Test

`TestASecondRestoreGetsAHigherEpochWhateverTheClockShows`, which failed before the fix.

## What was tried

A note in the backup was weighed. A restore promises to leave the backup as it is, and each restore may fetch its own copy of an archive.

## Cost

One small file.
