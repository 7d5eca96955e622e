# `later_from` answered `not_found` though a later ID was in the log

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** It missed an ID with the same first 64 bits, and after a restart one that was 700 ms later.

**Cause:** See [later-from-misses-ids](later-from-misses-ids.md), which is the same bug.

**Fix:** The same.

**Test:** `TestALaterIDIsFoundThroughRestartsAndTrims`.

**Cost:** The same.

## Why it needs no test

Neither outboxes nor validators [search for later IDs](../serving-beside-one-release.md) any more. The tests above went with that code.
