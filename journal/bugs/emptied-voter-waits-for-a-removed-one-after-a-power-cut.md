# An emptied voter waited for a removed one after a power cut

It was found by a black-box test by a model that had not written the code.

## How it showed

In a log that had once been restored, a validator was replaced. A later power cut cost one disk. All three members ran, and nothing committed.

## Cause

The empty voter waited for the removed validator in its `peers`, and the others waited for it.

## Fix

It is that of [restore-waits-for-a-validator-that-was-removed](restore-waits-for-a-validator-that-was-removed.md). Once a majority has joined an epoch, an empty validator does not wait for its replicas either.

## Test

`TestAPeerThatWasRemovedHoldsNobodyUp` and `test/known/fixed/emptied-voter-waits-for-a-removed-one-after-a-power-cut.py`.

## Cost

None beyond that fix's.
