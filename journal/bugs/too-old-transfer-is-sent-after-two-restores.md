# A `too_old` transfer was sent again after two restores

**Found by:** A model's review of the outbox's check, which excused this case.

**How it showed:** One restore showed that a `too_old` transfer had committed. A second undid it, and the outbox sent it again. A merchant who had missed it in that second backup, and put it under a new reference, would pay twice.

**Cause:** The row kept no trace of having been `too_old`.

**Fix:** It has a bit for that, and goes back to `too_old` when it is undone. `test/outbox` no longer has the excuse.

**Test:** `TestWhatMayHaveCommittedLongAgoIsNeitherRenewedNorFailed` failed without it.

**Cost:** Such a transfer needs a person once more. Release 0.3.0 takes a row with the bit for one that has been sent.

## Its test today

It is now called `TestWhatMayHaveCommittedLongAgoIsNeitherSentAgainNorFailed`, and still has both restores.
