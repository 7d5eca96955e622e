# A prune could not free a backup's full disk

It was suspected by a model that had not written the code, and then shown on real processes.

## How it showed

The backup's disk had no room for the new records, and the cluster had trimmed the old ones. Every `weir backup --prune` failed for lack of space.

## Cause

A run pruned last, by the trim point in the state that it had just saved. It saved that state only once its log reached it.

## Fix

A copy stops before the disk is full. With `--prune` the run then fetches the trimmed IDs, saves the state at its own end with the cluster's present trim, prunes, and copies on. It takes no trim that lies past its end.

A black-box test found two ways in which that still stuck. The trimmed IDs of small records did not fit at once, so they are now fetched a file at a time, between deletions. And retention waited for a report that a failed run never made, so a run that stops short now checks and reports what it has.

Another such test found two more.

- The manual's recipe for a bucket stopped at its first command for good. An operator who then ran `--prune` again and again, as the message said, deleted records that the archive never got. The recipe now goes on if the backup verifies, so it catches up by itself, with an upload before each prune. Weir cannot see the bucket, so a prune by hand still needs an upload first, and both messages say so.
- In a backup of under 300 MiB with tiny records, one file's IDs took more than the sixteenth that was kept free. A run now keeps room for those too.

## Test

`TestAPruneMakesRoomForTheNewRecords`, which fails without the fix. It cuts the power at each change, and then verifies and restores what is left. `TestAPruneNeedsNoRoomForAllTheTrimmedIDsAtOnce` and `TestAPruneCatchesUpByTurnsWithTrims` fail under the first form. `TestTheManualsRecipeKeepsAnEncryptedArchiveInABucket` fails with the old recipe, and `TestARunLeavesRoomForTheIDsOfOneFile` with the old room.

## What was tried

Fetching only the IDs of the files that the validator had deleted, as a usual run does, freed nothing while the trim lay within one of them. Dropping the failed run's records for room was weighed, and would give a file's name to another range.

## Cost

A run fails up to 256 MiB before its disk is full. If something else has filled that room, the operator must free it.
