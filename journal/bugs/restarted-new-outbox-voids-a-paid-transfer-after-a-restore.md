# After a restore, a restarted new outbox's pending cancellation voided a paid transfer

Found by a black-box test by a model that had not written the code. It is a form that [an earlier fix](pending-cancellation-voids-a-paid-transfer-after-a-restore.md) missed.

## How it showed

A replica started on a new folder during an outage, and took only a `DELETE` of a sale that another had paid. It was restarted after the restore, and its void went at once and won.

## Cause

A folder that is empty at its start and reaches the log at once is taken to be later than the restore. Only waiting transfers counted against that.

## Fix

Pending cancellations count too (`outbox/sender.go`).

## Test

`TestAPendingCancellationLetsAPaymentGoFirstAfterARestore`. The script is `test/known/fixed/restarted-new-outbox-voids-a-paid-transfer-after-a-restore.py`.

## Cost

Such a cancellation waits 40 s on any log that has ever been restored.
