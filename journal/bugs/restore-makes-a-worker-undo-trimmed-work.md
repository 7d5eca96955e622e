# A worker undid work that the log could not give back

It was found by a black-box test by a model that had not written the code.

## How it showed

One backup was restored twice. The worker was told to undo everything, emptied its books, and then found 90 of its 100 records trimmed.

## Cause

For an epoch from which the log does not descend, nothing is known to be kept. The claim offered position 0, wherever the log began.

## Fix

`State.CheckUndo` turns that answer into `consumer_stopped` if the position is below the oldest that is served, or is 0 for a shard that began later. The worker changes nothing, in either client and release. A reader that is no consumer still gets `wrong_epoch` with the true `kept_through`, and no client undoes anything for it.

## Test

`TestAWorkerUndoesNothingThatItCannotGetAgain`. The script is `test/known/fixed/restore-makes-a-worker-undo-trimmed-work.py`.

## What was tried

Offering the present epoch's `kept_through` was considered. The other epoch may have come from an older backup, so undone work would stand.

## Cost

An operator must find the last shared record in that case.
