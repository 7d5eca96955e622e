# A claimed payment waits for earlier ones

## The problem

A caller may repeat a `PUT` at any outbox, so two can hold one payment in their orders. After a restore both sent it at once, and the one with less before it [put it ahead of the other's earlier payments](bugs/repeat-at-another-outbox-passes-earlier-ones-after-a-restore.md).

## The options

| Option | Fault |
| --- | --- |
| Treat a duplicate as a found payment, which holds nothing up | An outbox whose answer was lost hears of its own charge as a duplicate, and its refund would pass that. |
| Let a duplicate hold up the rest until the others have finished | Behind one balancer each holds duplicates of the other's, and both wait for ever. |
| Merge all payments by their former positions | Every change of outbox in the old log costs a round of notices, about half a second. |
| **Hold only duplicates, until the log has them or no other outbox has an earlier one** | Chosen |

A payment is *claimed* unless this outbox saw its own write commit. An undone row keeps its former position, and each notice gives that of the outbox's next payment. Whatever the payer holds before a payment had a lower position, so the payer's order is kept. The outbox with the lowest can always go on, so none waits for ever.

The held outbox also looks the payment up, at first after 5 ms. So two that wait for each other at every payment are held up by round trips, and not by notices. In simulated time, 200 such payments were back within two turns.

The position is not signed, so that an older edge which drops it cannot spoil the signature. Whoever could change it could reorder the request itself. Below level 6 nothing is held.

A growth now restarts the validators' count of turns. Only an outbox that misses a payment of another waits for them, so a growth with no fork still holds nothing up.

## What is left

- An outbox that is away is not waited for. It cannot be told from one whose folder is lost, so a fix must stop the gateway until a person says which it is. It also needs a sure list of the gateway's outboxes from before the restore, which nobody keeps. That is possible, and is not built. Nor is [a later idea](the-last-four-losses.md#the-order-of-an-outbox-that-is-away), which needs no wait.
- Positions of two epochs are compared as if they were of one. So a second restore, in the midst of the first one's turns, can still upset the order. The outbox reports both cases.
