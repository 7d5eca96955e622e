# A prune bound a folder to a mistyped gateway

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After a prune that forgot nothing, the outbox refused to start under the right name.

**Cause:** Any prune counted as proof that a transfer might have committed.

**Fix:** The store notes whether its prunes have forgotten anything but cancelled transfers. Folders that were pruned before stay bound.

**Test:** `TestAFolderChangesItsGatewayOnlyIfNothingCanHaveCommitted` failed without it.

**Cost:** Nothing.
