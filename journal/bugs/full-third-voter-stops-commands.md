# A nearly full third voter stops commands after a restore

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** Three of five validators had rejoined after a restore, and one follower had 30 MiB free. A revocation got no answer and a backup failed, in 3 runs of 3.

**Cause:** The follower kept entries off its disk, since Raft could commit on the other two. But answers [wait for a majority of all](restored-cluster-acks-on-a-minority.md).

**Fix:** It holds entries back only if the voters with room are enough for answers too. Writes are refused with `no_space` meanwhile, as before, so only commands use its margin.

**Test:** `TestACommandIsAnsweredWhileOneOfThreeThatRejoinedIsNearlyFull`, which fails without the fix.
