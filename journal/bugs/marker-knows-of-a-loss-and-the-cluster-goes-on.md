# A marker had seen a loss, and the cluster went on

It was found by a black-box test by a model that had not written the code.

## How it showed

Two of three folders went back to snapshots, and one of their hosts rebooted. The cluster acknowledged a second write at a position, in the same epoch.

## Cause

The remaining marker showed that its folder lacked something, but not what. One loser of three was taken to be harmless.

## Fix

The marker names the last entry that its validator applied. No unanimous election is held while the candidate lacks that entry, unless an operator vouches, which begins an epoch.

## Test

`TestAMarkerThatNamesALostCommitStopsAnElection` and `test/known/fixed/marker-knows-of-a-loss-and-the-cluster-goes-on.py`.

## What was tried

Waiting for the marker's last entry, committed or not, was weighed. One rolled-back leader and a reboot of the others would then need an operator, though only a minority had lost data. So a majority that goes back can still lose a write of whose commit no remaining marker had heard.

## Cost

One more field in pulses while there is no leader.
