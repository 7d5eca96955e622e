# Failed reads at a start cut the outbox's journal short

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Two seconds of failed reads at a start took about 900 of 1,000 accepted transfers, with no notice.

**Cause:** `twin.Recover` could not tell zeros from a failed read from the journal's end, and rewrote both copies.

**Fix:** If a read failed, `accountsFor` demands whole frames with no gap, and either the empty frame that ends a journal or one copy that read in full. Otherwise the start fails and changes nothing.

**Test:** `TestAJournalWhoseEndCannotBeReadIsNotCutShort` failed without the check. The broader test of unreadable files had passed without it, so it got this test of its own.

**Cost:** Lasting bad sectors at the same place in both copies need a person.
