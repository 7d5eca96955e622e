# A snapshot in an outage cancelled a repeated PUT of a paid reference

**Found by:** A black-box test by a model that had not written the code.

**How it showed:** A snapshot started while the cluster was down. The merchant put a reference again that the original had paid, and then cancelled it. The answer was `cancelled`.

**Cause:** The snapshot takes the repeat for a new transfer, and truly cancels that one. The reference never reaches the log, and the log is down.

**Fix:** None. The notice `OUTDATED` comes when the outage ends, and nothing is paid twice.

**Tried:** [Withdrawing](snapshot-cancels-in-an-outage.md) every transfer until the log has checked the folder, whether it was put before the start or after. It failed in two ways, and was taken out.

- The script's `DELETE` then answered `unconfirmed`, but the transfer read `cancelled` as soon as the cluster was back. The log holds no references, so it cannot say that a later ID was this one's, and cancelling is the manual's way to be rid of a repeat.
- An outbox that had started in an outage cancelled nothing that was put since. Every test that cancels with no cluster failed.

**Why no fix keeps both promises:** Take two runs that start in an outage on the same bytes, and get the same `PUT` and `DELETE`. In one the folder is the newest, and the outbox must cancel what was never sent. In the other it is a snapshot whose original has paid that reference, and it must not. It sees the same in both. A witness outside the folder would only tell some of them apart, since a snapshot of the whole machine takes that back too.

**Test:** `test/known/bugs/snapshot-cancels-a-repeated-put.py` shows it.

**Cost:** Nothing.

## Its test today

Only a void in the log now cancels a transfer. That has ended the bug. `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` cancels at old copies during outages, and demands a void in the log for each `cancelled`.
