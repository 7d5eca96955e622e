# `join_epoch` failed after a vouch

It was found by a black-box test by a model that had not written the code.

## How it showed

An empty validator whose `join_epoch` was the epoch that `weir vouch` had printed never joined, and said that its peers were in epoch 1.

## Cause

The setting was compared with the base epoch, which a vouch does not change.

## Fix

It may name any epoch that the peers' log has passed through since its base. The validator then takes only a checkpoint that has been in that epoch. Messages give the epochs that users see.

## Test

`TestJoinEpochMayNameAnEpochThatAVouchBegan` and `test/known/fixed/join-epoch-fails-after-a-vouch.py`.

## What was tried

Accepting only the latest would shut out every validator whose setting is left from the restore before the vouch.

## Cost

None.
