# The marker of a former disk condemned the newest folder

It was found by a black-box test by a model that had not written the code.

## How it showed

Two validators moved away, had their disks replaced, and came back to their first hosts. Both counted as having lost data, and the cluster waited for a forced recovery.

## Cause

A marker held only a count of syncs, and each new folder counts from zero.

## Fix

The marker also names its folder's log, base epoch, Raft ID and last entry. Its count is passed over for another log, for an epoch that cannot be an ancestor of its own, and for another Raft ID with a later last entry.

## Test

`TestTheMarkerOfAReplacedDiskCondemnsNoLaterFolder` and `test/known/fixed/stale-markers-condemn-current-folders.py`.

## What was tried

Another Raft ID alone would not do, since an older snapshot may have one too.

## Cost

The marker is longer. One that 0.5.0 left on a former host still holds only the count.
