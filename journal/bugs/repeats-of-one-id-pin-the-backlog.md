# Repeats of one committed write pinned the backlog for minutes

Found by a black-box test by a model that had not written the code.

## How it showed

A gateway sent one committed write 4,096 times in each request, for 6 s. A minute after it had stopped, over 19,000 attempts were still in the backlog.

## Cause

Attempts at an ID that another attempt holds waited in a list with no bound. When the holder proved to be a duplicate, the next took its place and made its own lookup, and the rest were queued again. So n attempts took n lookups and n²/2 steps.

## Fix

At most four attempts wait behind the holder, and the rest are refused `lookups_busy`. A lookup's answer also settles those that have the same bytes.

The sequencer's other waits were gone through:

| A write waits for | Bound | End |
| --- | --- | --- |
| An earlier chain | A quarter of the ceiling | 1 s |
| Another attempt at its ID | Four for each ID | That attempt's |
| A lookup | Half of the ceiling | 1 s in the queue, and 3 s in a job |
| The log to raise a limit on IDs | Half of the ceiling | It had none, and now has 3 s |
| Earlier writes of its chain | Its credit, or a quarter of the ceiling | Those writes' checks |
| Its credit back | A window for each gateway | 1 s |
| A proposal or a commit | Its credit | The commit, or the term's end |

## Test

`TestOneLookupSettlesAFloodOfOneCommittedWrite` and `TestTheWaitForALimitOnIDsEnds`, in the sequencer. Both failed without the fix.

## What else was weighed

Refusing every twin would refuse the ordinary resend of a write that is still in flight. A timer on the list would do the same whenever the disks are slow.

## Cost

A sixth attempt at one ID, while the first has not been proposed, is refused and must be sent again.
