# A later transfer of its own made a snapshot pay lost ones twice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A snapshot held ten `lost` transfers and one later commit. Its original paid the ten, and the log was trimmed. The snapshot gave them new IDs and paid them again.

**Cause:** For forgotten positions the log names only the gateway's highest ID. `checkUnsent` knew that one to have been sent, and passed over all that lay under it. Since the fix for lost-transfer-cannot-be-put-again, nothing else stopped the renewal. A refused transfer of an unordered outbox was exposed in the same way, and so was one under a pruned ID.

**Fix:** At a start, a trimmed or pruned ID of the folder's own puts every transfer below it in doubt, and the search goes on for those above it. A notice would have stopped healthy outboxes, which look the same. A running outbox raises no such doubt, since no snapshot begins without a start.

**Test:** `TestItsOwnTrimmedIDHidesNoSendOfASnapshotsOriginal` paid twice in all three forms without it.

**Cost:** A healthy outbox that starts after a trim past its newest commit no longer renews or cancels a transfer that a later one had passed. That transfer ends `too_old` if its ID is forgotten, and a person must look in the backup.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` starts outboxes on old copies amid trims, restores and other writers, and fails if any transfer is in the log twice.
