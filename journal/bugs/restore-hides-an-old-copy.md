# A restore hid an old copy

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A copy paid 20 transfers again, after a recovery had found one of its rows at a later position.

**Cause:** The search began after the newest commit that the store knew of, which the recovery had just moved.

**Fix:** Its first position is stored at the start, and a recovery can only lower it.

**Test:** `TestARestoreHidesNoOldCopy` failed without it.

**Cost:** Nothing.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` starts outboxes on old copies amid trims, restores and other writers, and fails if any transfer is in the log twice.
