# A bare majority with one slow disk elected nobody

It was found by a black-box test by a model that had not written the code.

## How it showed

Three of five voters were left, one with syncs of 3 s. The term rose from 1 to 31 in a minute, with no leader.

## Cause

An election was timed by the median of the voters in reach, unproved ones included, though it needed all three votes.

## Fix

It is that of [slow-voter-stops-every-election](slow-voter-stops-every-election.md).

## Test

`TestAnElectionWaitsForTheLastVoteThatItNeeds` and `test/known/fixed/bare-majority-with-a-slow-disk-elects-nobody.py`.

## Cost

None beyond that fix's.
