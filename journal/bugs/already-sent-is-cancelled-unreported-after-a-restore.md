# After a restore, a sale that was answered `already_sent` is cancelled, and no outbox says so

Found by a black-box test by a model that had not written the code. Release 0.5.0 has it too. It is a form that [an earlier fix](pending-cancellation-voids-a-paid-transfer-after-a-restore.md) leaves.

## How it shows

A sale commits, but its outbox loses the answer and its link. A `DELETE` gets 202 there, and `already_sent` at a replica, so the caller puts a refund. An earlier backup is restored before the link returns. The first outbox's void then commits, the log has the refund and no payment, and neither outbox lists a problem.

## Cause

The outbox that holds the payload never hears of the commit, so it has only a void to send. The one that answers `already_sent` has no payload, and drops its row (`row.judged`).

## Test

`test/known/fixed/already-sent-is-cancelled-unreported-after-a-restore.py` shows it.

## Fix

An outbox [stores another's payment](../turns-after-a-restore.md) before it tells a caller of it, and sends it again after a restore. `TestAnOutboxThatHasCalledATransferPaidPaysItAgainAfterARestore` checks it.
