# A second restore got a lower epoch

It was found by a black-box test by a model that had not written the code.

## How it showed

One backup was restored twice, the second time under a slower clock. A folder from the first restore then stopped the second's cluster.

## Cause

An epoch is the time, and a backup knows nothing of the epochs that were begun from it.

## Fix

A restore or a recovery notes its epoch beside the configuration and beside the backup, and goes above any that it finds there. A folder of a higher epoch [no longer stops a cluster that works](restore-beside-a-live-cluster.md).

**The number can still be lower** on another host with its own copy of the backup, as `test/known/bugs/later-restore-gets-a-lower-epoch.py` shows. That restore reads the same bytes whether or not the first took place, and has only its clock, so no fix is possible short of `--epoch-above`.

## Test

`TestASecondRestoreGetsAHigherEpochWhateverTheClockShows`, `TestASecondRestoreOnAnotherHostGetsAHigherEpoch` and `TestOneFolderOfAHigherEpochStopsNoWorkingCluster`, which failed before their fixes.

## What was tried

A note inside the backup was weighed. A restore promises to leave the backup as it is.

## Cost

Two small files.

## Its test today

Epochs are now random, and none outranks another. `TestAFolderOfAnotherRestoreStopsNoWorkingCluster` restores one backup twice, and starts a folder of the first beside the second.
