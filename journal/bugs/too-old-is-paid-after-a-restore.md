# A name that got 410 on the leader's word was paid after a restore

Found by a black-box test by a model that had not written the code.

## How it showed

A transfer waited at an outbox that was cut off. Its repeat at the other got 410, and the caller paid under a new reference. A backup from before the trim was restored, the first outbox returned, and both names were paid.

## Cause

The leader's limit ends with its epoch, and the outbox kept no trace of having answered 410. A row that had become `too_old` in an earlier epoch also gave 410 with nothing behind it.

## Fix

The outbox stores that a caller was told, and sends a void after a restore. A row notes whether its `too_old` is of this epoch, and otherwise gets a void before its 410.

Such a name may be too old because it was paid. So a recovery has three turns: payments and cancellations at once, these voids after 40 s, and transfers that were waiting after 80 s. If a turn is missed, the notice `REVERSED` names the transfer.

## Test

`TestANameThatTheLeaderCalledTooOldIsNotPaidAfterARestore` and `TestAPaymentGoesBeforeTheVoidOfItsTooOldRepeatOrIsReported`. The script is `test/known/fixed/too-old-is-paid-after-a-restore.py`.

## What else was weighed or tried

A void that is sent at once brings back restore-makes-a-replica-void-a-paid-transfer.

## Cost

One row for each such name, and three flags in a row. Waiting transfers yield for 80 s after a restore, where it was 40 s. An outbox that is away for its turn still loses it, but says so.
