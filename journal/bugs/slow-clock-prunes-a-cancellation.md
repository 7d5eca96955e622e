# Under a slow clock a prune forgot what the log had not dated

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With the outbox's clock 30 minutes behind, a prune of what was ten minutes old forgot a cancellation that was seconds old, and a late `PUT` committed. From the code, undated commits and `lost=true` were exposed in the same way.

**Cause:** [The earlier fix](prune-under-a-slow-clock.md) went by the dates of commits, and these rows have none.

**Fix:** Each [check-in](idle-outbox-misses-a-recovery.md) tells a validator's time of day. The store notes how far its clock is behind, and when it was put right, and every kind of prune allows for that. With no such time since the start, a prune by a time that the outbox's clock has not reached takes no undated row. An error of under a minute, or one that begins and ends between two check-ins, is not seen.

**Test:** `TestASlowClockPrunesNothingEarlyThatTheLogHasNotDated` and `TestUntilTheLogHasToldTheTimeNothingIsPrunedByOneThatTheClockHasNotReached` failed without it.

**Cost:** After a slow clock has been put right, undated rows from before stay until a prune's time is past that moment.

## Which prunes must wait for the log's time

A prune by a time that is yet to come used to spare every undated commit. It now asks a validator for the time, and takes them if the clocks agree. `TestARightClockPrunesAnUndatedCommitByATimeThatIsYetToCome` failed without that.

Two waits cannot go, if a prune is to spare all that was accepted from its time on. With no validator, a time in the future looks just like a slow clock. And a transfer that committed after the prune's time may have been accepted after it too, under a clock that was slow only during an outage.

## Its test today

The log now holds the cancellation, as a void. `TestAPutThatComesAfterItsCancellingIsRefusedEverywhere` puts the transfer at an outbox that has no row for it.
