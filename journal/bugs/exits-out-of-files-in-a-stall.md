# A paused leader made an outbox run out of files

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With a limit of 1,024 open files, a paced outbox opened connections until its store could not open a journal, and exited.

**Cause:** Each request in a stall took a connection, and an unordered sender may have 4,096 under way. Sending in order only hid that.

**Fix:** The client has `MaxConnections`, shared evenly among its endpoints, and the outbox sets it to an eighth of its limit on open files. Callers get what is left beside that and the store's share.

**Test:** `TestAStallLeavesTheStoreItsFiles` failed without it.

**Cost:** With 1,024 files, the outbox serves 576 callers in place of 640, and has 128 connections to the cluster. That may slow a paced outbox on a long line, which we did not measure.
