# A stray restore stopped a cluster in the midst of an upgrade

It was found by a black-box test by a model that had not written the code.

## How it showed

A restore missed a live majority that needed a validator of 0.3.0. The cluster stayed down until the restored validator was stopped.

## Cause

That release exits when it meets any higher epoch, so the others lost their leader. At first the restored validator often yielded before that. Since it [no longer yields to one peer's brief word](thawed-leader-ends-a-recovery.md), it did not.

## Fix

A validator whose epoch takes no writes yet sends no pulse to a peer of 0.3.0 that may be in a lower one. It keeps the link up with beats, and listens for 3 s. If a lower epoch takes writes, it stays silent until it has yielded. A beat says that its sender is of a later release. A pulse of 0.3.0 does not say whether it takes writes, so a leader with links to a majority is taken to.

The comparison of epochs had grown a case for each of five bugs. It is now one pure function, `weighEpochs`, with a table of those cases.

## Test

`TestAStrayRestoreStopsNoValidatorOfTheLastRelease`, which fails without the fix, and `TestWeighEpochs`.

## What was tried

Silence alone did not spare a majority that ran only 0.3.0, since nobody said that it took writes.

## Cost

One field in the beat. An old folder under 0.3.0 exits 3 s later after a proper restore. A majority that has no leader for all of those 3 s still yields, since old folders look just so.
