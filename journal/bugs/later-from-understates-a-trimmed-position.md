# `later_from` understated a trimmed write's position

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** The last position that it gave for a trimmed ID lay before the one at which that ID had been acknowledged.

**Cause:** A tombstone's limit stands for its whole range, and the answer was clipped to the part that was being searched.

**Fix:** The answer is the end of the tombstone.

**Test:** `TestAForgottenLaterIDLiesAtOrBeforeItsStatedPosition` failed without it.

**Cost:** Nothing.

## Why it needs no test

`later_from` now serves only an outbox's upgrade. For trimmed records it answers `trimmed`, and never gives an ID or its position (`reader/oldids.go`).
