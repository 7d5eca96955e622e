# A second of failed reads made transfers lost

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** While an outbox drained, one second of failed reads made 377 to 732 intact transfers `lost`.

**Cause:** `tx.payload` took zeros from a failed read for damage, and dropped the payload at once.

**Fix:** An outage now stops the outbox. A sector that fails while the disk works is tried for ten seconds. If it still fails the row is `lost`, but keeps its payload's place, and so its file. `retryUnread` tries it every five seconds, and makes the row wait again once it reads.

**Test:** `TestFilesThatCannotBeReadAreKeptUntilTheyCan` never finished when the payload was dropped.

**Cost:** The first bad sector in a journal holds up the store for ten seconds.
