# An old copy paid twice after a trim

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Once its later transfers were trimmed, a copy or a snapshot of a folder paid 20 of 20 again.

**Cause:** `later_from` began at the trim point, and answered `not_found` for what it had skipped.

**Fix:** It now seeks in sealed runs and tombstones, and answers with a record that is marked `trimmed`. We chose a record over an error, since an outbox of 0.3.0 would wait for ever on an error, and can check a record's tag. If the ID is another writer's, it may hide one of the folder's, so the outbox posts `OUTDATED` and says that it cannot tell. A snapshot whose original sent the backlog and took nothing more is found by a second question, in `checkUnsent`.

**Test:** `TestAnotherWriterHidesNoOldCopy` and `TestASnapshotDoubtsWhatItsOriginalHasSentSince` failed without their parts. `TestALaterIDIsFoundThroughRestartsAndTrims` checks the index, and `test/outbox` now trims before it starts an old copy.

**Cost:** An outbox that shares its name, and stays down until the other's writes are trimmed, needs a person to delete the notice.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` starts outboxes on old copies amid trims, restores and other writers, and fails if any transfer is in the log twice.
