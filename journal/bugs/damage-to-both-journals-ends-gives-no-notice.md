# Damage to the end of both journals gave no notice

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** With the last change zeroed in both copies of the journal, an accepted transfer read `not_found`, and `problems` was empty. From the code, the bar of a `DELETE`'s 404 was lost in the same way.

**Cause:** Such damage looks just like a write that a power cut has torn, and the list of cancellations held only IDs, of which a lost row has none.

**Fix:** After each sync and before the answers, the store writes the frame's number to a third file. A replay that ends short of it writes `OUTDATED`. The list of cancellations now holds references and bars too, so a replay bars those again.

**Test:** `TestDamageToTheEndOfBothJournalsGivesANotice` and `TestACancellationOutlivesDamageToBothJournals` failed without it.

**Cost:** One more write of 12 bytes for each transaction, and one more sync for a bar. The third file is not synced, since that would double the wait of every `PUT`. So after a power cut it may lag by the half minute that the kernel takes, and damage to both copies within that stretch still passes for a torn write.
