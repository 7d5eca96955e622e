# A found payment that was put behind a backlog was cancelled after a restore

A model that had not written the code found it by reading. It was in no release.

## How it showed

An outbox had found a sale for a `GET`. In an outage it took a new transfer, and answered 200 to a `PUT` of the sale. After a restore, another outbox's void took the sale's ID.

## Cause

The `PUT` made the sale the outbox's own, at the end of its order. So it waited with the new transfer, whose turn comes after the voids.

## Fix

This fix has been [replaced](../payments-pass-unpaid-transfers.md). A restore that finds such a row behind an unpaid transfer makes it a found one again. The row shows what it is by having been accepted after its commit, so a `PUT` in the millisecond of the `GET` is not covered.

Letting every payment pass unpaid transfers would be simpler. But answers can arrive out of order, so a refund would pass a charge whose answer was lost.

## Test

`TestAFoundPaymentThatIsPutBehindABacklogKeepsItsTurn` and `test/known/fixed/found-payment-that-is-put-behind-a-backlog-is-cancelled.py`.

## Cost

None.
