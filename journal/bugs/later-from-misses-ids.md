# `later_from` missed later IDs

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After the validators restarted, it missed IDs of the same second, and an old copy paid twice. It always missed IDs with the same first 64 bits.

**Cause:** `Index.LaterFrom` passed over the ID's own cell in groups from before the start, and compared only first halves.

**Fix:** It rules out only what it can. Searching the own cell as it stood would have made each healthy start scan the log from the gateway's last commit to the end. So it returns one stretch at a time, narrowed by the saved tops and by the runs' covers, and the outbox asks about the highest ID that shares its last one's first half. IDs dated past 2109 are still missed, since the index cannot tell them from random ones.

**Test:** `TestALaterIDIsFoundThroughRestartsAndTrims` failed with either mistake put back.

**Cost:** A caller that asks about its own newest ID, as an outbox of 0.3.0 does, now causes a scan of the runs that hold that ID's second.

## Why it needs no test

Neither outboxes nor validators [search for later IDs](../serving-beside-one-release.md) any more. The tests above went with that code.
