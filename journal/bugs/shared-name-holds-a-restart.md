# A busy writer of the same name held up a restarted outbox

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With 20,000 records a second under its name, an outbox that had been stopped for two minutes sent nothing for as long again. With 40,000 it never began.

**Cause:** The validator read every later record of the gateway, in a fortieth of its time, and the search followed the log's moving end.

**Fix:** The index keeps each folder's highest ID in memory, for all that it has taken since its start, and passes over that stretch if the folder has no later ID. The client also ends a long search at the log's end as of its start. The same figure shows that a trimmed ID of another writer hides none of the folder's, so that case needs no notice.

**Test:** `TestAnOutboxsSearchPassesOverOtherWritersOfItsGateway` and `TestASearchForALaterIDDoesNotChaseTheEndOfTheLog` failed without their parts. `TestWritersThatShareANameDrainPastTheHorizon` again allows no notice.

**Cost:** 2 MiB in each validator, and a comparison for each write that it applies. Records from before the validator's start are still read, and so are all if a busy folder shares the outbox's place, as about one in four does among 35,000.

## Why it needs no test

Neither outboxes nor validators [search for later IDs](../serving-beside-one-release.md) any more. The tests above went with that code.
