# A restore waited for a validator that had been removed

It was found by a black-box test by a model that had not written the code.

## How it showed

A validator was replaced. After a later restore, the empty members never joined, and the status did not say why.

## Cause

An empty validator joins an epoch that takes no writes only once all its `peers` have had their say. Nothing takes a removed validator out of those.

## Fix

The epoch's holders tell an empty validator which names their log has removed, and it does not wait for those. `weir status` gives an empty validator's own reason.

## Test

`TestAPeerThatWasRemovedHoldsNobodyUp` and `test/known/fixed/restore-waits-for-a-validator-that-was-removed.py`, also with `--recover`.

## What was tried

Waiting only for the restored roster would let a stale folder capture empty validators, since it knows nothing of later members. A name counts as removed only by a committed command, or by the operator's `--members`.

## Cost

One more field in pulses to an empty validator. One that was both added and removed after the backup still needs `join_epoch`.
