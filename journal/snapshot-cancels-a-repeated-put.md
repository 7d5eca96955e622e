# A snapshot in an outage cancels a repeated PUT of a paid reference (open)

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A snapshot started while the cluster was down. The merchant put a reference again that the original had paid, and then cancelled it. The answer was `cancelled`.

**Cause:** The snapshot takes the repeat for a new transfer, and truly cancels that one. The reference never reaches the log, and the log is down.

**Fix:** None. The notice `OUTDATED` comes when the outage ends, and nothing is paid twice.

**Also considered:** Nothing on the disk tells this start from a plain one, so the only cure is that no outbox which starts in an outage confirms any cancellation. [Withdrawing](snapshot-cancels-in-an-outage.md) these too would break the promise to cancel what was never sent, where it is needed most. It would not help in the end either: the log cannot say which reference a later ID had, so the repeat would still have to be cancelled.

**Test:** `test/known/bugs/snapshot-cancels-a-repeated-put.py` shows it.

**Cost:** Nothing.
