# A newer backup doubled a transfer that had been renewed

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** An older backup was restored, and the outbox sent an undone transfer under a new ID. The newer backup, which held the first ID, was then restored too, and the log came to hold both.

**Cause:** A recovery sent a renewed transfer again under its new ID alone. [Renewing what a restore has undone](undone-transfer-ends-too-old.md) had made that common.

**Fix:** A row notes that its first ID had left before the renewal. If a restored log lacks the new ID of such a row, the outbox looks up the first, and goes back to it unless the log shows that it is absent.

**Test:** `TestANewerBackupThatHoldsTheFirstIDGetsNoRenewedOne` failed in both forms without it.

**Cost:** One more bit in a row, and two lookups for each such transfer at a restore. It ends `too_old` if that log cannot speak of its first ID.
