# An outbox on an empty mount point paid twice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After a trim, or a move of the folder, an outbox that started on an empty mount point paid 20 of 20 references again.

**Cause:** A start made a store if it found none. The only guard was a search of the log for IDs with a hash of the folder's path.

**Fix:** Only `weir outbox init` and `outbox.Create` make a store. The hash of the path, and the search for it, are gone.

**Test:** `TestAnEmptyOrMissingFolderDoesNotOpen` failed when a start made the store.

**Cost:** A new outbox takes one more command. A script that runs it at every start would bring the bug back.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. `TestAnOldCopyAndAnEmptyFolderNeitherPayAgainNorRevive` repeats a paid transfer at an empty folder, and `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` does so amid trims, outages and timeouts.
