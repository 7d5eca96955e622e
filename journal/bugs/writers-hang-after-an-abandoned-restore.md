# Writers hung for ever after a restore was given up

Found by a black-box test by a model that had not written the code.

[Ordered epochs](../epochs-in-order.md) have since replaced this fix. No writer goes back, and `weir vouch --after` gives up a restore.

## How it showed

The old folders were started again, and took writes in epoch 1. A Go gateway got only refusals, and an outbox went on calling a lost transfer committed.

## Cause

A client ignored every epoch from which its own descends, since a validator that a restore has left behind shows such an epoch. It could not tell that validator from a cluster that works.

## Fix

`/v1/info?confirm=true` answers only after a read barrier. A writer that meets an ended epoch goes back to it if it is confirmed, and [every address shows](short-outage-sends-an-outbox-back-to-the-old-cluster.md) that the writer's own is gone. Its calls then get an `EpochError` with 0 kept. Both clients do this.

## Test

The conformance case "a writer follows a restore that is given up", and `TestAWriterFollowsARestoreThatIsGivenUpOverGRPC`. "a writer goes back to no epoch while its own may return" guards the other side. The script is `test/known/fixed/writers-hang-after-an-abandoned-restore.py`.

## What else was weighed or tried

Believing any answer that is not `epoch_unconfirmed` would let a delayed one move a writer back. Without the question to the other endpoints, an old cluster that was left running would draw writers away from the restored one. The second conformance case caught a new TypeScript client doing that, since it did not count epoch 1 as ended.

## Cost

A new parameter and field. Going back can take half the client's timeout. A validator of 0.5.0 has no barrier for this, so its word that it has a leader counts. One of 0.4.0 moves no writer back.
