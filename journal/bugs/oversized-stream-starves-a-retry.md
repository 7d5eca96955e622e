# A stream of oversized transfers kept an unordered outbox from going back

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A proxy's limit was raised, so that a skipped transfer fitted. It was never sent, while larger ones came more often than `--check-every`.

**Cause:** [Each skip stopped the timer](oversized-transfers-starve-those-behind.md) that starts a pass again.

**Fix:** Only the transfers that the outbox held when the timer first started can stop it. A pass still gets through all of those, and later ones cannot prolong it.

**Test:** `TestASkippedTransferIsTriedAgainThoughOversizedOnesKeepComing` failed without it.

**Cost:** Nothing.
