# A removal left no healthy majority

Found by a black-box test by a model that had not written the code.

## How it showed

With v3's disk full, or hung in a quiet hour, `weir validator remove v2` took effect at once. Nothing could commit afterwards, not even the command to add v2 again.

## Cause

The leader counted every voter that was current, which means only that it has applied what the others had a second ago. It counted itself with no test at all.

## Fix

`leader/health.go` has one test of health: current, with room, with the last change of members on its disk, and with a disk that is not stalled. Removals, promotions and the handover of a leader that is being removed use it, for the leader too. Before a removal the leader also proposes an empty entry, and counts only the voters that have stored it. Other handovers go by the successor's own word that it is fit, which uses the same test of a stalled disk, and lets a full disk lead only if every disk is full.

## Test

`TestARemovalWaitsForADiskThatHungInAQuietHour` and `TestARemovalThatHasWaitedTriesTheDisksAgain` in the simulation, and new rows in `TestAMembersNextStep` and `TestWhenALeaderHandsOver`. They failed without the fix.

## What else was weighed

Having stored the command is not enough by itself. A removal may wait for days for another voter, while a disk that stored the command hangs unnoticed. A disk can still fail just after the empty entry.

## Cost

One more commit for each removal. While most of the rest are short of space, even a full validator cannot be removed, and a learner that is short of space gets no vote.
