# A cancelled transfer was paid after damage to both journals

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** The frame of a cancellation was zeroed in both copies. The transfer waited again and committed. If it was the last frame, there was no notice either.

**Cause:** Nothing else held the cancellation, and the log cannot show one.

**Fix:** The IDs of cancelled transfers also go to a third file, until the next checkpoint. A start repeats those that the journal lacks, and writes `OUTDATED`, since other changes may have gone with them. We considered letting a second `DELETE` write a cancelling payload, but the merchant has no reason to send one. Damage to both copies of the very last frame still looks like an unfinished write if that frame cancelled no transfer.

**Test:** `TestACancellationOutlivesDamageToBothJournals` failed without it.

**Cost:** One more sync for each group of steps that cancels a transfer, and a new kind of file, which earlier releases ignore.
