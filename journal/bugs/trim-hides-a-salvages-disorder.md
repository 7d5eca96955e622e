# A trim hid a salvage's disorder

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A charge that a salvage had lost committed behind its refund. The outbox was down until the log had trimmed both, and `out_of_order` stayed empty.

**Cause:** The order was checked only by the positions of duplicates, and a forgotten transfer has none.

**Fix:** At a restore the outbox stores the stretch that it must send again. If one of those but the first ends `too_old`, it names the stretch up to there.

**Test:** `TestAnOrderThatTheLogHasForgottenSinceASalvageIsReported` failed without it.

**Cost:** After a plain restore, a kill and a trim, it may name a stretch that is in order. The problem now says "may".

## Its test today

**The harm is back.** Since c06aff3c an outbox reports no disorder at all, and the manual says only that a salvaged transfer goes behind later ones. On real processes, one did, and `problems` stayed empty. `TestASalvageLosesOnlyWhatWasDamaged` shows only that the outbox finds which transfers were lost.
