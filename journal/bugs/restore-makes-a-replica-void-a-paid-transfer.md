# A replica voided a paid transfer after a restore

Found by a black-box test by a model that had not written the code.

## How it showed

A transfer was `too_old` at one outbox because the other had paid it. After a restore the first sent a void, which won.

## Cause

The first fix for a final `too_old` sent a void for every such row in a new epoch. No release had it.

## Fix

Only a void that had committed is sent again.

## Test

`TestATransferThatIsTooOldBecauseItWasPaidIsNotVoidedAfterARestore`. The script is `test/known/fixed/restore-makes-a-replica-void-a-paid-transfer.py`.

## Cost

A 410 on the leader's word holds only in its epoch.
