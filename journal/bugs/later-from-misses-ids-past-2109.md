# `later_from` missed IDs that are dated past 2109

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After a gateway had committed an ID dated 2200, a search for later IDs answered `not_found`.

**Cause:** The index files such an ID among the random ones, so that it cannot blur the watermarks, and the search passed over all of those.

**Fix:** A run's cover also gets a cell that no ID has, and that names the gateway of such an ID. The search reads the runs and tables that hold it. Release 0.3.0 takes it for one more interval. Runs that 0.3.0 wrote lack it until they are sealed or built again.

**Also considered:** Reading every run that has a random ID would have needed no mark, but each outbox's start would then scan the log. Raising the gateway's watermark would have slowed its writes for good.

**Test:** `TestAnIDThatIsDatedPast2109IsFoundAndCostsOthersNoSearch` failed without it.

**Cost:** One hash in 64 reads as such an ID, so a search by a gateway that sends hashes reads its part of the log. Outboxes have their own cells, and are spared that.

## Its test today

The search now serves only an outbox's upgrade. `TestALaterIDThatIsDatedPast2109IsFound` asks before and after a trim.

## Why it needs no test

Neither outboxes nor validators [search for later IDs](../serving-beside-one-release.md) any more. The tests above went with that code.
