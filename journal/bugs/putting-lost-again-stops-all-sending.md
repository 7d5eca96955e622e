# Putting lost transfers again kept an outbox from sending

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** After a restore, one repeated `PUT` a second kept the log empty for the whole minute.

**Cause:** Each such `PUT` cancelled the pass, and so the recovery, which began again from its first lookup.

**Fix:** It only sets a flag, on which a pass ends once its calls have. A recovery does not heed it.

**Test:** `TestPuttingLostTransfersAgainDoesNotHoldUpARecovery` failed without it.

**Cost:** Nothing. A recovery still looks up each lost transfer twice before it sends.
