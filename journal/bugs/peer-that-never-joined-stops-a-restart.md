# A peer that never joined stopped a restart

It was found by a black-box test by a model that had not written the code.

## How it showed

A configuration listed a validator that had never run. After a power cut the cluster waited for it, though every voter ran.

## Cause

The fix of [former-members-ignore-the-peers-in-their-files](former-members-ignore-the-peers-in-their-files.md) waited for every configured peer that the folders did not list.

## Fix

Such peers are now done without if two things hold. Some folder has seen each of them in its configuration while the cluster worked, so the listing is no sign of an old folder. That is not asked below level 5, since 0.5.0 noted nothing. And they are too few to matter: a majority of the listed voters must have forgotten a growth, and with one newcomer those are no minority. A validator reads its `peers` again each second, so an edit needs no restart.

## What remains

Two such peers still hold the election, and no rule can change that. List v4 and v5, take snapshots of v1 and v2, stop v3, add both and commit a write. Then cut the power, and start v3 with the two snapshots. Only two of five have lost data, so the write must survive. Yet all that the three can read is what they would read had v4 and v5 never joined. `TestFoldersThatSawTwoPeersBeforeTheyJoinedWaitForThose` loses the write if the count is left out. `test/known/bugs/two-peers-that-are-no-members-stop-a-restart.py` shows the wait.

## Test

`TestAPeerThatWasNeverAddedHoldsAnElectionOnlyWhileItIsAway` and `test/known/fixed/peer-that-never-joined-stops-a-restart.py`.

## Cost

If a cluster grows by one, and half or more of it goes back to snapshots from between the listing and the joining, it no longer waits for the newcomer. That is outside the promise.
