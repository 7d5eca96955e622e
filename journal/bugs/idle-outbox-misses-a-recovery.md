# An idle outbox missed a restore

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A validator of the old epoch ran on after a restore. An idle outbox that could reach it went on reporting an undone transfer as committed.

**Cause:** The outbox asked for the epoch through `/v1/info`, which a validator answers with no leader, so it never moved to another.

**Fix:** At each check it also *checks in*, with a lookup that is linearizable. A validator that has been left behind refuses that, and the client moves on. The request is a search past the end of the log with a report for its ID, so validators of 0.3.0 answer it too.

**Test:** `TestAValidatorOfTheOldEpochHidesNoRestoreFromAnIdleOutbox` failed without it.

**Cost:** One more signature check and read index for each idle outbox every 30 s, which is about 1,200 a second for 35,000. An outbox with transfers waiting checks in a tenth as often.
