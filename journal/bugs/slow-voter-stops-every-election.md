# One slow voter made every unanimous election time out

It was found by a black-box test by a model that had not written the code.

## How it showed

After a power cut, one voter of three had syncs of 3 s. The term rose for as long as the test ran, and nobody was elected.

## Cause

An election was allowed three times the median of the disks' delays, and at most 15 s. The slow vote always came for a term that had ended.

## Fix

An election is timed by the last vote that it needs, with no cap. That is the slowest of all while the proved voters are too few. A candidate's wait begins again when its requests leave its own disk. If four terms fail even so, the allowance doubles with each, up to the slowest disk in reach. A wait still shrinks as soon as the delay does.

## Test

`TestAnElectionWaitsForTheLastVoteThatItNeeds` and `test/known/fixed/slow-voter-stops-every-election.py`.

## What was tried

Doubling without any bound was weighed, but the wait would then outlast a long stall by as long again.

## Cost

An election that needs a slow vote, and loses a message, is tried again later than before.
