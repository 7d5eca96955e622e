# A voter that stopped at a promotion let a minority of snapshots undo it

It was found by a black-box test by a model that had not written the code. 0.5.0 has it too.

## How it showed

Four voters grew to five, and one was killed just as the newcomer got its vote. After a power cut, two others returned on snapshots and the newcomer was down. The killed one won, and a second write was acknowledged at one position.

## Cause

An election [did without one absent newcomer](snapshot-from-before-newcomers-voted-undoes-a-growth.md), since a majority would have had to forget its promotion. But that voter had forgotten nothing. It held the entry, and did not know that it had committed.

## Fix

A candidate whose log holds a promotion that it has not applied waits for every absent member and peer. Only a log with that entry can win, unless a majority have forgotten it.

## Test

`TestAVoterThatHoldsAPromotionUnappliedWaitsForTheNewcomer`, which failed before the fix, and the script.

## Cost

After a power cut in that moment, the election also waits for replicas.
