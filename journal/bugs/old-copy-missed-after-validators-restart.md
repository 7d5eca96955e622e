# An old copy was missed after the validators restarted

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A copy whose later transfers all lay in the same second paid 20 of 20 again.

**Cause:** See [later-from-misses-ids](later-from-misses-ids.md), which is the same bug.

**Fix:** The same.

**Test:** `TestALaterIDIsFoundThroughRestartsAndTrims`.

**Cost:** The same.

## Why it needs no test

Neither outboxes nor validators [search for later IDs](../serving-beside-one-release.md) any more. The tests above went with that code.
