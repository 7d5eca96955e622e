# After a restore, a pending cancellation voided a transfer that had been answered `already_sent`

Found by a black-box test by a model that had not written the code. Release 0.5.0 has it too.

## How it showed

A sale was paid at one outbox, and the cluster was lost. A `DELETE` got 202 at a second outbox, and its repeat got `already_sent` at the first, so the caller put a refund. After the restore the void won, and the log had the refund and no charge.

## Cause

Only the voids of `too_old` names waited for other outboxes' payments, though a name whose cancellation the log has not answered may have been paid too.

## Fix

`holdsVoid` also holds such a void of any row from before the recovery. A void that had committed still goes at once.

## Test

`TestAPendingCancellationLetsAPaymentGoFirstAfterARestore`. The script is `test/known/fixed/pending-cancellation-voids-a-paid-transfer-after-a-restore.py`.

## What else was weighed or tried

Holding later cancellations too would delay those of every new folder, since a log does not say when it was restored. So a `DELETE` that comes after the restore can still win against a payment that is not back yet, and `store/REVERSED` names it.

## Cost

Such a cancellation ends at least 40 s after the restore.
