# Failed reads made an outbox delete waiting transfers

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Eleven seconds of failed reads cost an idle outbox 8,192 accepted transfers.

**Cause:** `twin.ReadAt` gave zeros for what it could not read, and did not say so. The scrub took both copies of a book for damaged, and the next checkpoint deleted them. The test for an outage, in `internal/storage/disk`, was satisfied by the page cache.

**Fix:** `twin.Read` now tells `ErrUnreadable` from `ErrDamaged`. If neither copy is whole and a read failed, the store stops and changes nothing, so each start looks again. We considered waiting ten seconds and then giving the book up with its files kept. That could not be undone, since changes to its rows and repeated references would have gone on without it.

**Test:** `TestFilesThatCannotBeReadAreKeptUntilTheyCan` failed with the distinction taken out. `TestReadsThatFailForAWhileCostNothing` plays outages at many moments.

**Cost:** Lasting bad sectors in both copies of a book now stop the outbox until a person replaces the files with what can be read. The error says how.
