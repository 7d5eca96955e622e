# After a restore, an empty validator copied the old epoch

It was found by a black-box test by a model that had not written the code.

## How it showed

One validator was started on its old folder. An empty one heard it first, took its state, and then exited as a folder of the old epoch.

## Cause

Since 4bb2bc7 such a folder listens for 3 s before it exits, and it answered fetches meanwhile.

## Fix

It answers none once it has met a later epoch.

## Test

`TestAnEmptyValidatorCopiesNoFolderThatHasMetALaterEpoch`, which failed before the fix.

## What was tried

Having the empty one prefer the highest epoch would make it join a stray restore.

## Cost

None.

## Its test today

**The bug is back, and that test would fail.** An empty validator that hears only a folder of epoch 1 copies it, even if that folder has met a later epoch. It must then be emptied again. `TestAnEmptyValidatorJoinsNeitherOfTwoEpochsUntilOneIsNamed` covers only two recovered epochs, and `join_epoch`.
