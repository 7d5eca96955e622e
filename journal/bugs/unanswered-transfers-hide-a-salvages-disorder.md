# Unanswered transfers hid a salvage's disorder

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A charge and its refund committed, and the outbox was killed before it heard so. A salvage lost the charge and the log trimmed the refund. The charge then committed behind it, and `out_of_order` stayed empty.

**Cause:** The stretch that a restore may have disordered began at the first commit that the outbox knew to be undone, and it knew of none.

**Fix:** The stretch also begins at the first waiting transfer that may have been sent.

**Test:** `TestAForgottenOrderIsReportedThoughNoAnswerHadCome` failed without it.

**Cost:** After a kill, a plain restore and a trim, it may name a stretch that is in order.

## Its test today

**The harm is back.** Since c06aff3c an outbox reports no disorder at all, and the manual says only that a salvaged transfer goes behind later ones. On real processes, one did, and `problems` stayed empty. `TestASalvageLosesOnlyWhatWasDamaged` shows only that the outbox finds which transfers were lost.
