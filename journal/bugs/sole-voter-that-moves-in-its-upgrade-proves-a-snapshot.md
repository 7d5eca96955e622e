# A sole voter's marker of release 0.6.0 proved a snapshot on a new mount

It was found by a model that had not written the code, before any release had it.

## How it showed

A sole voter's volume left a host that ran 0.6.0, and took a write elsewhere. A snapshot from the move was mounted on the first host, where the new program gave that position again. Release 0.6.0 would have waited for a vouch.

## Cause

[The lease](../a-lease-for-sole-voters.md) took the place of the check of mounts, and such a marker has no lease. So it was believed with neither.

## Fix

A marker that names a mount lapses on any other. Its first lease unties it. This can go once no upgrade starts from 0.6.0.

## Test

`TestAMarkerWithNoLeaseHoldsOnlyOnItsMount` and `test/known/fixed/sole-voter-that-moves-in-its-upgrade-proves-a-snapshot.py`.
