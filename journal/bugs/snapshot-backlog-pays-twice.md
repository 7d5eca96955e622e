# Another writer's ID hid a snapshot's paid backlog

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After a trim, a snapshot paid 49 of 50 transfers again, or cancelled them.

**Cause:** `checkUnsent` took one answer, and ignored it if it was another writer's.

**Fix:** It asks for the folder's own IDs, and a trimmed ID of another writer leads to a notice. While that stands, earlier transfers cannot be cancelled.

**Test:** `TestAnotherWritersTrimmedIDMayHideASnapshotsBacklog` failed without it.

**Cost:** A healthy outbox with a shared name looks the same, and gets the notice too.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` starts outboxes on old copies amid trims, restores and other writers, and fails if any transfer is in the log twice.
