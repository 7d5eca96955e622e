# After a restore, a sale that a `GET` called committed is cancelled, and no outbox says so

Found by a model that had not written the code.

## How it shows

A sale commits, but its outbox loses the answer and takes a `DELETE`. A `GET` at a replica says `committed`, so the caller puts a refund. After a restore the log has the refund and the void, and no payment.

## Cause

The replica answered from the log and stored nothing, and the first outbox had only a void to send.

## Fix

An outbox [stores what it has found](../turns-after-a-restore.md) before it answers. `TestAnOutboxThatHasCalledATransferPaidPaysItAgainAfterARestore` checks it.
