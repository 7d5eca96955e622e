# A stray restore stopped a cluster in the midst of an upgrade

It was found by a black-box test by a model that had not written the code.

## How it showed

A restore missed a live majority that needed a validator of 0.3.0. The cluster stayed down until the restored validator was stopped.

## Cause

That release exits when it meets any higher epoch, so the others lost their leader. At first the restored validator often yielded before that. Since it [no longer yields to one peer's brief word](thawed-leader-ends-a-recovery.md), it did not.

## Fix

A validator whose epoch takes no writes yet first lets a peer of 0.3.0 speak, and keeps the link up with beats. A beat says that its sender is of a later release. A pulse of 0.3.0 does not say whether it takes writes, so one with lasting links to a majority is taken to. While a lower epoch takes writes, the validator stays silent until it has yielded. Any other peer hears at once.

The comparison of epochs had grown a case for each of five bugs. It is now one pure function, `weighEpochs`, with a table of those cases.

## Test

`TestAStrayRestoreStopsNoValidatorOfTheLastRelease`, which fails without the fix, `TestAMajorityOfOldFoldersOnTheLastReleaseUndoesNoRecovery`, and `TestWeighEpochs`.

## What was tried

The first form was silent for 3 s, and believed only a leader. Black-box tests broke it both ways. After a proper restore, old folders elected a leader in that time, and the restored validator yielded to them. And a follower whose leader it could not hear was told, and exited.

## Cost

One field in the beat. **A majority of 0.3.0 whose links are under 2 s old still yields,** since old folders look just so. `test/known/bugs/stray-restore-stops-a-young-majority.py` shows that.

## Its test today

No validator now gives way to another epoch. In `TestAStrayRestoreStopsNoValidatorAndMisleadsNoClient`, a live validator meets the stray one while it has no leader. **The harm is back for validators of 0.4.0,** which still exit then, while a stray one of this release no longer yields. We saw that on real processes, after one restart.
