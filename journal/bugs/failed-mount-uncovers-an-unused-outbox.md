# An unused outbox beneath a mount point paid twice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A failed mount uncovered a store that had never taken a transfer, and it paid 20 references again.

**Cause:** With the hash of the path gone, the real folder's IDs passed for a second writer's.

**Fix:** A folder that has never taken a transfer is held by any outbox's later ID of its gateway.

**Test:** `TestAnUnusedFolderBeneathAnotherPaysNothingTwice` failed without it.

**Cost:** A second outbox gets a notice if the first sends between its creation and its start.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestAnOldCopyAndAnEmptyFolderNeitherPayAgainNorRevive` repeats a paid transfer at an empty folder, and `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` does so amid trims, outages and timeouts.
