# `weir write` stopped looking at other runs after its first line

Found by a black-box test by a model that had not written the code.

## How it showed

Two runs of one job overlapped, each beginning with a line that held its time. The second wrote again 100 lines that the first, still going, had sent.

## Cause

A run looked for other notes only until it had its own, and read each only once.

## Fix

Before each chunk, under the folder's lock, a run reads what the other notes have gained, and meets new ones. A note now names the runs that its job is `--apart-from`, so that those do not ask in turn. Earlier releases ignore that field.

## Test

`TestARunStopsAtALineThatAnotherHasSentSinceItBegan` and `TestARunGoesOnBesideOneThatIsApartFromItOrHasFinished`.

## What else was weighed or tried

Sorting each other note again for each chunk would be quadratic, so its later lines go in a set.

## Cost

A lock and a listing of the folder for each chunk. Two live pipes with an equal line now stop and ask.

## Its test today

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and keeps no note. `TestRunsOfOneJobAtOnceWriteEachLineOnce` overlaps four runs.
