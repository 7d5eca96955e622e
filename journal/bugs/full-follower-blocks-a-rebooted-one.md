# A nearly full follower blocked a rebooted one

It was found by a black-box test by a model that had not written the code.

## How it showed

One follower of three was nearly full, and the other rebooted. Nothing committed after that, not even a trim.

## Cause

The full follower keeps entries off its disk while the others are a majority. It counted the unproved one, which acknowledges nothing until an entry has committed without it.

## Fix

`Pulse.TakesPart` says who can acknowledge, for the full follower, for the leader's credit and for the timing of elections. The full follower also stops counting a peer that has no leader, once commits have stood still for an election timeout.

## Test

`TestANearlyFullFollowerTakesEntriesThatCannotCommitWithoutIt` and `test/known/fixed/full-follower-blocks-a-rebooted-one.py`.

## What was tried

Releasing the entries at every standstill was weighed, but beside slow disks that would spend the room which a trim needs.

## Cost

Writes are refused with `no_space` until the rebooted follower is proved.
