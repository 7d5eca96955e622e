# Duplicates lowered the pace of new writes

Found by a black-box test by a model that had not written the code.

## How it showed

In a rush, 80 of 100 gateways began to send only writes that had committed. The other 20 got a quarter of what the disks could take.

## Cause

An accepted write counts as demand on the disks, and that was withdrawn only for `lookups_busy`.

## Fix

It is also withdrawn for a duplicate, a conflict, an ID that is too old and a retired key. But such a write takes as much of the cores and the ceiling as a new one, so it still counts while either has lately been a limit.

## Test

`TestAWriteThatNeedsNoDiskIsNoDemand` failed for those four verdicts without the fix. Two tests beside it hold the exceptions.

## What else was tried or weighed

Withdrawing always would leave a flood of duplicates unpaced, and teach the leader that the cores can do nothing. `out_of_order` is not withdrawn, since that write still wants the disks.

## Cost

Duplicates are paced less, so more of them reach the leader's lookups, which have their own limit.
