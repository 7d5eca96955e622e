# A validator that had copied the log again said `trimmed` for ranges after the trim

Found by `test/blackbox`, in one of three runs of seed 1. Its files were not kept, so the cause was found by reading, and then reproduced.

## How it showed

After a wipe and an old copy, a validator answered `trimmed` for a range that began 251 ms after the oldest record. In the reproduction, it also did so for every range by the IDs' time, for good.

## Cause

A validator that drops its log for the leader's keeps its own state, if that is past the leader's start. Its summary of trimmed times could then end before that start. It had no way to read the records between, so it took them to be of any time up to its state's date. The same happened if a trim came while an empty validator fetched the sealed IDs.

## Fix

A validator whose summary ends before its log's start takes a peer's.

## Test

`TestAValidatorThatKeepsItsStateButNotItsLogLearnsTheTrimmedTimes`.

## Cost

One more request to a peer. A validator that 0.5.0 has left in that state stays so until it is started empty.
