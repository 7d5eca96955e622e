# Senders bundle by themselves, and a transfer may have legs

## The problem

Signing took two thirds of an outbox's CPU time, and nothing was atomic: a transfer of three legs could commit its debit without its credit. The log can now take [bundles](../docs/bundles.md). Senders must make them with no help from their callers, and offer all or nothing through retries, order, voids and restores.

## Bundling what waits

A request is bundled after the pacer has let it through. The pacer gives 8 ms of the pace at a time, so a small gateway never makes a bundle that its share cannot admit, and no write waits for company. A bundle is signed for each attempt, since a retry may group its entries otherwise. It keeps the seed of its first entry, so an exact repeat has the same signature.

| Question | Choice | Why |
| --- | --- | --- |
| How large? | 128 in Go, and a request's 64 in TypeScript | A signature is then half a byte a record. More only makes a repeat dearer. |
| What follows `unbundle`? | Those writes go singly, and so do ever more after them while bundles fail | Each failure wastes all that an ordered sender has in flight. Two outboxes with the same backlog, or a ceiling below a bundle, would otherwise pay a round trip for each. |
| What if a bundle is `invalid`? | It counts as `unbundle` | An edge of 0.6.0 refuses the member `bundle`. A write that is truly invalid hears so one round trip later. |
| Is it an attempt of `TryWrite`? | No | `weir write` with no patience would fail at a repeat that 0.6.0 took. |
| Voids? | Only with other voids | Kafka's port hides voids, so its readers could not check a mixed bundle. |

## All or nothing

| Option | Fault |
| --- | --- |
| A call, `WriteBundle`, of entries with their own IDs | We built it in both clients, and removed it. It could not join an ordered stream, so an outbox would have waited a round trip for each transfer. It also left callers to remember never to send one of the entries by another call. |
| Rows that are linked in the outbox | Every transition could part them: a cancellation, a prune, an expiry, a damaged payload, or a `GET` of one leg at a replica that then sends it alone after a restore. |
| **One entry, and one row, with further legs whose IDs follow from its own** | Callers cannot choose those IDs, nor mix voids with payments. Plain HTTP and gRPC can. |

We chose the last. The first leg has the transfer's ID, and the others are only ever sent with it. So that ID decides for all, one void stops all, and the table of a payment's states did not change. The store's format did not change either: an inverted digest marks a row with legs, so an older program finds its payload damaged and sends nothing.

- An outbox that finds a transfer in the log looks up all its legs before it stores it. That costs a further lookup only for the first record of a bundle.
- A leg's ID is a hash. Adding its index to the transfer's ID would collide with generators that count upward within a millisecond.
- At first the hash had only the index. A repeat that left out the last leg then read `committed`, and its outbox could have paid the rest alone after a restore. Now it has the count too.
- A repeat with only the first payload still reads `committed` at another outbox. Telling it apart would take a lookup for every duplicate, and the manual warned of it. [Validators now tell it apart](checks-of-0.7.0-bundles.md), which replaces this.
- `unbundle` ends an entry with legs only the second time. At first that end could come from a first part, which states no epoch, so the conflict had the epoch zero.

## What we got wrong

The quick JSON library ignores `omitzero`. So the new member `bundle` went out with every single write, and a validator that did not know it refused them all. The client now writes a batch by hand, and a test holds that to `encoding/json`.

With legs, 12 of 400 seeds of the whole simulation stalled. A repeat under another signature is looked up write by write, and under a small bound the leader refused the same last legs each time, as `lookups_busy`. We first blamed the entries behind them, and sent such an entry alone, and ten still stalled. The cause was that the writes of a bundle lost the room that it had been given. They now keep it.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

After `weir gateway bundles NAME on`, the answer to each commit says that the gateway may sign many writes at once. Both clients then bundle the entries of a request by themselves, up to 128 in Go and 64 in TypeScript, and so do the outbox and `weir write`. A request holds only what the pace allows, and no entry waits for others to join it.

Callers see no difference. If the log holds some of a bundle's IDs, or the bundle is `invalid`, the client sends the rest singly at once, and keeps an ordered call's order. While bundles keep failing, it sends ever more writes singly before it makes the next, up to 65,536.

- An entry with legs is `invalid`, with the reason `unbundle`, if the gateway is not allowed bundles, or if it has more legs than a validator may hold.
- In a rush the legs are admitted together, so many legs on a small share may wait until it ends.

Validators know a transfer with legs by the second ID of its bundle. A write under the transfer's ID with another number of legs, or with none, gets `conflict` even if its payload is the same.
