# After a trim, `later_from` named a write from before the position asked

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A gateway committed a higher ID and then a lower one. Once both were trimmed, a search from the second position named the first, where it had said `not_found`.

**Cause:** A tombstone keeps a gateway's highest ID with no position, so the log is the same whichever came first. The manual said that `trimmed` means that a later write exists.

**Fix:** No code can do better, and `not_found` would let an old copy pay twice. `trimmed` is new in this release, and the manual now gives its true meaning: the trimmed positions may hold such a write. The outbox has always read it so.

**Test:** None, since no behaviour has changed.

**Cost:** Nothing.
