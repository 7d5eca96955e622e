# A quiet outbox hid a lost transfer from the status

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** `weir status` showed nothing while an outbox with nothing to send held a `lost` transfer, and went on counting one that had been pruned. From the code, it never counted what a `FORGOTTEN` notice names.

**Cause:** Reports travelled only with writes, and left notices out.

**Fix:** A [check-in](idle-outbox-misses-a-recovery.md) carries the report under its signature. The outbox makes one within a second of any change in what is lost, too old or under a notice. A notice counts as one transfer, as old as a report can say, since nobody knows what it stands for.

**Test:** `TestAQuietOutboxReportsALostTransferUntilItIsPruned`, `TestANoticeIsReportedAsATransferOfAnyAge` and `TestTheStatusCountsWhatWaitsInEachOutboxOfAGateway` failed without it.

**Cost:** Whoever has captured a check-in can repeat that report until the next one. Such a party is on the path, and could already change the header of a write.
