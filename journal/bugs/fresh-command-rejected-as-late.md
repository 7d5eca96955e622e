# A fresh command was rejected as late after a change of leader

Found by a black-box test by a model that had not written the code.

## How it showed

The leader was paused, and its successor ran a command about a gateway. A later `weir gateway revoke`, sent to the old leader as it woke, was rejected for good because "a later command came first". The gateway went on writing.

## Cause

A leader issued tickets from its memory. A deposed one gave a ticket of its old term, which sorts before every command that its successor had run.

## Fix

A ticket, a preview or a move is answered only after a majority has followed the leader since the request came (`leader/questions.go`). It uses Raft's read index. A ticket and a move wait for no disk, so a leader that cannot commit can still be moved. Until its first commit Raft gives no index, so then the leader goes by a majority's later pulses.

## Test

`TestADeposedLeaderAnswersNoCommandFromMemory`, in the simulation, failed in all three forms without the fix. `TestALeaderThatCannotCommitStillTakesAMove` holds what must stay.

## What else was weighed

A read barrier at the validator that takes the request would make a lagging follower refuse commands, and would not cover moves. The first version used only the read index. `TestUncommittedTailStaysBoundedAcrossElections` then failed, since a leader that had never committed could not be moved, and `TestALeaderThatHasNeverCommittedStillTakesAMove` now holds that. Testing the ticket's term first in `runOnce` would make old logs replay differently.

## Cost

One more round trip to a majority for each ticket, preview and move. A leader of release 0.3.0 still has the fault during an upgrade.
