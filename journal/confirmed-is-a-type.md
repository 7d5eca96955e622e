# A confirmed state is a type

## The problem

A validator's state may be behind, and a final answer from it is then wrong. [One such bug](bugs/standby-believes-a-stalled-validator.md) told standbys for five minutes that a free shard was held. The server asked whether it was current in seven ways. Each returned only an error or a truth value, so nothing showed which reads of the state had followed one.

## The decision

`internal/validator/confirm` has every such question. Only its barriers can make its two types:

| Type | Promise | Taken by |
| --- | --- | --- |
| `State` | It has every command that was acknowledged before the barrier. | Commands that the validator judges, and lists of gateways |
| `Log` | Every acknowledged record can be read too, and the validator is no lone voter after a restore. | Claims, saves, lookups, bars and check-ins |

Every barrier also renews the list of tokens, which had barriers of its own. What a validator does for clients moved from `server` to `validator`, which gets the loop as a queue of calls. The move gains no speed, and costs about 190 lines, mostly the new packages' borders. It showed [two wrong answers](bugs/final-answers-came-from-an-unconfirmed-state.md).

## What was not chosen

- **A barrier before every command.** Most commands are judged by the log alone. A barrier waits for this validator's disk, so a stalled one could no longer pass on the command that removes it, or that revokes a key.
- **A snapshot in place of the live state.** A request needs only a state that is no older than its barrier, and a save must read the state after its own entry.
- **A second type for reads with `min_position`.** Those give no final "no" without a barrier, so no function would take it.
- **Passing the types to the front ends.** They still call `Await`, and so the compiler does not check `service.History.Check`, `feed.Open` or Kafka's port. Nor does it check tokens and passes, which are tried on the local state first, or stop new code from reading the node's state directly.

## The archive's two scrubs stay apart

They already share the walk of the tree, the mending, and the check of the state and the IDs. What differs is policy: an archive's stops at damage that it cannot mend, since that holds retention, and a backup's lists it and goes on. One function for both loops, with the same behaviour, came out 15 lines longer and no plainer, so it was dropped. The backup's lap cannot serve the archive either. It wraps only with bytes to spare, and a busy archive adds a round's worth in every round.
