# Checks of 0.7.0: upgrades, and the record of a run under faults

These were made by a model that had not written the code.

## The record against the promises

Real validators, edges, outboxes and workers ran under load and faults, and every answer was checked against the log and [the promises](promises-of-0.6.0.md). The checker caught all 40 faults that were planted in a record, and all 16 in one with epochs.

| Runs | Result |
| --- | --- |
| Kills, pauses, cuts, wipes, rollbacks, power cuts and changes of members | Every rule held. |
| Vouches without a leader that has an uncommitted tail | Every rule held. |
| An upgrade from 0.6.0 among faults, of three validators and of five in regions | Every rule held. |
| Workers, an edge and an outbox of 0.6.0 at level 6, also through restores | Every rule held. |
| Restores, forced recoveries, vouches and a growth, with two outboxes | No acknowledged write that was owed was lost, and none doubled. The outboxes broke two rules. |

The first rule was that an outbox's final answer stands. [Suspended keys used up the turns](bugs/suspended-keys-use-up-the-outboxes-turns.md), and a late `DELETE` cancelled a payment that waited to be sent again. With both fixed, the rule held for 11,700 answers.

## An open bug in the order after a restore

The second rule is that one outbox keeps its order, which 0.6.0 did. About one transfer in 2,000 broke it, and each had been looked up at the other outbox.

An outbox sends a payment that it has only found in [a later turn](turns-after-a-restore.md), so that the owner goes first. But its own later payments wait behind that one, since they may be its refunds. If two outboxes have looked at each other, both therefore wait for the same turn, and then race.

| Option | Result |
| --- | --- |
| Own payments wait behind found ones. | Kept. A refund stays behind a charge that its outbox has only found, but a found refund can pass its charge. |
| Own payments pass found ones, and a `PUT` makes a found payment the outbox's own. | Tried, in 30 lines. Each outbox kept its order in a recorded run, but a refund then passes a charge that its outbox has only found, which `TestAnOutboxThatHasCalledATransferPaidPaysItAgainAfterARestore` forbids. |
| Wait behind a found payment only until the log has it again. | Not built. It would keep both orders. Each change of owner along the log costs a lookup and a commit in series, and new transfers would wait for all of them. |

None helps if the owner is away for the first turn. The finder cannot tell that from a lost folder, and must pay what it has called paid.

## Old programs

| Tried | Result |
| --- | --- |
| A vouch or a growth while 0.6.0 and 0.7.0 run together | Nothing was lost. Such a growth begins no epoch. |
| A restore or a recovery with validators of 0.6.0 | They exit and say why. The cluster goes on once they are upgraded. |
| `weir vouch --after` under a leader of 0.6.0 | It changes nothing, and after a minute says wrongly that there is no leader. |
| Two restores of one backup by 0.6.0 | A new outbox waits, and pays everything once after the upgrade and `weir vouch --after`. |
| Stopping a cluster of 0.5.0, and starting it without the holder of the archive's key | Reads, lookups and consumers wait, and skip nothing. If the holder is removed, the consumers stop as `trimmed`. |
| Writers, readers and outboxes of 0.5.0 and 0.6.0 through a growth | They go on. |
| Such an outbox through a restore | It takes no turn if it was idle, so it can still overturn another's final answer. Outboxes must be upgraded first. |
| `weir backup` of 0.6.0 at level 6 | It fails, and leaves its folder sound. The changelog lacked that step. |

Two checks had gone with the tests of 0.4.0, and are back for 0.6.0: that its backup refuses level 6, and that it outlives a stray restore.
