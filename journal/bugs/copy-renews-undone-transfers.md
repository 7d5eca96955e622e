# A copy of a folder paid lost transfers twice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A copy from after a restore gave new IDs to ten `lost` transfers that its original had since paid, and that had been trimmed.

**Cause:** The fix for lost-transfer-cannot-be-put-again exempted `undone` rows from every doubt.

**Fix:** The store notes the epoch of its last doubt, and only a later recovery's lookup overrides it. `checkUnsent` also covers `lost` and `undone` rows, for snapshots. That left own-later-id-hides-a-snapshots-sends.

**Test:** `TestACopyDoesNotRenewWhatARestoreUndid` failed without it.

**Cost:** Nothing.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` starts outboxes on old copies amid trims, restores and other writers, and fails if any transfer is in the log twice.
