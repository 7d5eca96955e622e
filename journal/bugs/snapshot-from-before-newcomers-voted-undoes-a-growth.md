# A folder that listed newcomers without votes undid a growth

It was found by a black-box test by a model that had not written the code. 0.5.0 has it too.

## How it showed

Three validators grew to five. After a power cut one returned on a snapshot from before the newcomers had votes, one empty and one as it was. With the newcomers still down, they acknowledged a second write at one position.

## Cause

A unanimous election waited for the voters, and for configured peers that the folders did not list. A member with no vote was neither.

## Fix

Absent members with no vote now count with [the peers that are no members](peer-that-never-joined-stops-a-restart.md). If there are so many that a majority of the listed voters would be a minority beside them, the election waits. One that has yet to read its log counts as absent, unless it is stuck at that and has lost its data. Without that exception, seed 903976 of `TestSeeds` waited for ever.

## Test

`TestFoldersThatListNewcomersWithNoVotesWaitForThose`, which failed before the fix, `TestOfTwoReplicasOneIsEnoughAfterAPowerCut`, and the script in each of its forms.

## Cost

After a power cut, an odd number of voters waits until at most one replica or newcomer is absent, and an even number until at most two are. Starting them with empty folders is enough, and otherwise it takes a vouch.
