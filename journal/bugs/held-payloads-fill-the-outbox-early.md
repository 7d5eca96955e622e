# Transfers that the sender held filled an outbox early

**Found by:** `TestSparseJournalsNeitherFillTheOutboxEarlyNorLosePayloads`, which failed in one run of 40.

**How it showed:** In an outage the outbox refused transfers at three quarters of its limit, since its files took nearly twice that.

**Cause:** A payload was not moved out of a sparse journal while its row was claimed or in doubt, because the sender would have written the old place back. So one such row kept a whole journal until the outage ended. Whether the test had any depended on a race with its first restart.

**Tried first:** Looking at more journals in each turn, on the guess that moving lagged. The test failed as before.

**Fix:** Those payloads move too, and the sender reads a payload's place again before it stores a row.

**Test:** `TestPayloadsThatTheSenderHoldsAreMovedToo` failed without either half.

**Cost:** One more search of a book for each commit, once a payload has been moved since the start.
