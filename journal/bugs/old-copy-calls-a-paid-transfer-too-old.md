# A snapshot called a transfer `too_old` that its original had renewed

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** The snapshot named the first ID, which no backup holds. A merchant who followed the manual would have put the transfer again, and paid twice.

**Cause:** Renewed IDs of rows in doubt were [looked up](old-copy-misses-a-renewed-transfer.md) only in a recovery.

**Fix:** They are also looked up before a transfer of an earlier start becomes `too_old`.

**Test:** `TestASnapshotFindsTheRenewalOfATransferThatItHadClaimed` failed without it.

**Cost:** One lookup for each such transfer, when the outbox first meets an old ID.

## Its test today

An ID now [follows from the transfer's name](../ids-from-names.md), and is never renewed. For a folder of release 0.4.0, `TestARepeatThatWaitsInAnOldCopyIsNotSent` demands that a transfer which the original renewed reads `committed`, and is paid once.
