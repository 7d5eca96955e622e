# Snapshots from before a growth brought their IDs into the grown log

Found by a black-box test by a model that had not written the code.

## How it showed

Three of seven went back to snapshots from before a growth, and took writes and a trim. The other four trimmed too. When they met, the three took the true trim point, kept the sealed IDs of their own branch, and were called current. One that led then committed an ID twice.

## Cause

Validators find a fork by an index at which their terms differ, and a trim hides that. Behind a trim they went by the epochs that may undo entries, and a growth's is none.

## Fix

Each pulse names the last [stretch of history](../snapshots-from-before-a-growth.md#a-cursor-names-its-stretch-of-history) that an election began. A validator whose state is past that term, and never had that stretch, calls the peer forked. A validator also takes no checkpoint that lacks its own.

The first idea was to treat a growth like the other epochs, and compare the peer's last term and index with the growth's. But the snapshots usually have a term and an index that the true log has used too, as in both tests. The stretch needs no epoch, so it also shows a fork of any other majority that has gone back to snapshots.

The same model then showed the bug with snapshots from before the upgrade from 0.6.0, whose election no state notes. So the rise to level 6 begins a stretch too, which such snapshots reach by themselves within a minute. Until then nothing tells them from a validator that has only been away. So a folder below level 6 takes no checkpoint of a log that has grown, and says that it must be emptied.

## Cost and limits

A pulse is about 20 bytes longer once a log has had a unanimous election. A validator that is away from before the end of the upgrade until after a growth and a trim must be emptied by hand. A forked folder that also loses its checkpoint has forgotten its own.

## Test

`TestSnapshotsThatWentOnAreCalledForkedBehindATrim` failed without the fix. `TestAStateLacksOnlyTheStretchesOfAnotherBranch` and `TestSnapshotsFromBeforeTheUpgradeAreToldApartOrDoubted` have the rules.
