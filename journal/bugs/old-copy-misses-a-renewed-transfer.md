# An old copy still missed a renewed transfer

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** An old copy wrote no notice, and paid a renewed transfer twice: after a restore with `--all-history`, or when the ID that had caused the renewal was trimmed before the copy was made.

**Cause:** [The earlier fix](old-copy-misses-renewed-transfers.md) relied on another writer's trimmed ID as the sign. No search found the renewed ID itself.

**Fix:** An outbox's search now finds it, in the log or among the IDs that are kept after a trim. A run of the index that holds one gets the mark of IDs that lie among random ones. The same mistake let a copy that held the transfer send it under its first ID after such a restore. So the outbox now looks up the renewed IDs of what waits if the search meets one, and in a recovery of what is in doubt from earlier starts.

**Test:** `TestAnOutboxsSearchFindsARenewedIDWithNoOtherSign` and `TestAnOldCopyPaysNothingTwiceThatWasRenewedInALogThatNoLongerBarsIt` failed without it.

**Cost:** One lookup in a recovery for each such transfer. About one random ID in four million passes for a renewed one of some folder, which can give a folder that has never taken a transfer a needless notice. Runs that release 0.3.0 wrote have no such mark.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. For a folder of release 0.4.0, `TestARepeatThatWaitsInAnOldCopyIsNotSent` demands that a transfer which the original renewed reads `committed`, and is paid once.
