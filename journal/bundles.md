# One signature for many records

**Problem.** A stored JSON record took 104 bytes, of which 64 were its signature, so the peak's disks could not pass about 1,150,000 a second. Nothing was atomic either: a transfer of three legs could commit its debit without its credit. [A bundle](../docs/bundles.md) answers both.

## What it gains

`BenchmarkBundledBatches` packs one wallet's JSON transfers in bundles of 64, on one core of a busy machine.

| Records in the batch | Effort | Bytes a record | Packing, µs | Reading, µs |
| --- | --- | --- | --- | --- |
| 192 | Quick | 43.9 | 1.3 | 0.46 |
| 192 | Thorough | 36.9 | 2.7 | 0.81 |
| 768 | Quick | 42.4 | 1.4 | 0.37 |
| 768 | Thorough | 33.8 | 1.7 | 0.55 |

Three validators with disks of 20 MiB/s committed about 500,000 a second at 36 stored bytes each. The tree costs a sender or an ingress about 0.55 µs for a payload of 200 bytes.

## Choices

| Question | Chosen | Against |
| --- | --- | --- |
| How is a bundle sent? | Its first write has the count, the seed and the signature, and the rest are ordinary writes with no signature. Every parser, edge and answer in parts kept its shape. An old server calls all of them invalid, and so commits none. | A message that nests its writes would save each about ten bytes, and give every front end a second path. |
| How does a client learn that it may bundle? | From a flag on each committed result. It costs no request, and an old edge drops it, so nobody bundles through one. | A check-in reaches only outboxes, and `/v1/info` would tell strangers. |
| How are salts made? | One AES block for each, which is a few nanoseconds. | A hash for each would be an eighth block of SHA-256 beside seven. |
| Where is it stored? | In a list after the batch's header. A signature's offset still follows from a few bytes, so an exact resend is found without reading its batch. | A column of bits would put that offset behind all the other columns. |
| Who finds an ID that comes twice in one bundle? | The leader, whose pending set does so for nothing. | A table for each bundle at the ingress |
| What if the index only suspects an ID, or another attempt is in flight? | The bundle is looked up, or waits, whole. `unbundle` then always means that an ID is taken, which lets an atomic call give up. | To answer `unbundle` at any doubt is simpler, but would fail atomic calls at random. |
| May a bundle mix voids with payments? | Yes, so that a payment can be replaced atomically. Kafka's port hides voids, so the clients never mix them by themselves. | |

## A deadlock that the first design had

A bundle takes all its IDs in the pending set or none, so that two of them cannot each hold what the other needs. But one that waits holds nothing, and a later ordered request can take one of its IDs meanwhile. That request may in turn wait for a write behind the bundle in its own chain. Single writes never could, since each waits in line for its one ID. So a chain now waits only for chains that began before it, and is otherwise refused. Without that rule, the first seed of `test/writepath` never drains.

## What filled next: the leader

On nine busy machines the leader used 4.4 cores where a follower used 2.2.

- **Packing** was 39% of the work of three local validators. A payload that has its neighbour's outline is now matched and not scanned, and a regular batch is not also compressed whole for comparison. Together those took a batch of 768 from 2.5 to 1.7 µs a record, and one of 192 from 3.2 to 2.7. The template alone gave about 1.8 to 2.1 for the former, in noisy runs. No shape of `BenchmarkShapes` grew. To count only a sample of each part's bytes gained nothing, and was dropped.
- **Resends** were 12% of the leader. One that is signed anew can be told from a conflict only by its payload, so each unpacked a batch of some 800 records, for 240 µs. At one resend in a thousand, that is most of the log. A busy ingress now looks scattered resends up in its own log, and names their positions in the `Forward`. In a local profile the leader's lookups then vanished, and each of three validators spent 4% on them. A digest stored with each record would have cost a tenth more disk for every record.
- **Packing again** was 10% of the leader, and rows grew from a twentieth of the records to about half as the run went on. The likely cause was the rule that stopped an ingress's packing for a second after four spoiled `Forward`s. One slow lookup in an ordered stream spoils that many, and the extra packing then slows the lookups. They must now be spoiled for 250 ms, unless they were too large. Locally under 1% were spoiled either way, so that change has no measured gain by itself.
- **One queue for all.** At 1,650,000 to 1,920,000 a second on nine machines, writes then waited 73 to 86 ms to be ordered, with over a core idle. The leader took `Forward`s, and proposed entries, in one order, with room for only 32 and 16 behind a worker that had yet to report. That is about 5 ms of the log, and a busy leader's workers often take longer to get a core. `Forward`s now keep only their session's order, and an entry that an ingress has packed overtakes those that the leader is packing, unless it continues their sequences. The next two runs, which had other changes too, gave 2,245,000 with 28 ms and 2,148,000 with 5 ms. The first guess was withheld cores, but one run had the same wait with almost none withheld.
- **False alarms.** The index cannot rule out about 40 new IDs in a million. Each spoiled its `Forward`, and those behind it in its sequence, so the leader unpacked and packed a tenth to a quarter of the log. It now looks them up before it takes the `Forward`, which waits for that no longer than it would have gathered. On three local validators, lookups had spoiled 0.3 to 1% of the records, and then spoiled none. An earlier try only moved such a lookup to the front of its gateway's line, which spared no packing, and is gone.

What is left for each record at the leader is about 0.45 µs: the index's check (0.17), the pending set (0.1), and reading and sizing the heads.

## How it was tested

`TestBundlesAmidFaults` passed 4,000 seeds with 150,000 bundles in the log, beside overlapping and repeated ones, voids, retired keys, trims, upgrades and changes of leader. With `-bundles`, 300 forced recoveries and 150 restores passed too. The programs of release 0.6.0 wrote to and read from a log with bundles, over both protocols, and gave the same lines as this release's.

The quick JSON encoder ignores `omitzero`, and sent an empty bundle with every write. The client now encodes writes by hand, and a validator takes an empty bundle for none.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A signature is 64 of the 104 bytes that a JSON transfer takes on disk. In a bundle the transfer takes 34 to 44, and its gateway hashes it in place of signing it. Shares, credit and the bound count a record alike either way.

The tree is that of RFC 6962. Sign the last line with Ed25519, as for a write, and test your code against these vectors. The salts let you prove one record later, by its salt and its path in the tree, without letting anybody test a guess at its neighbours.

Each write gets a result, and usually all get the same outcome. They differ only in these cases:

| If | Then |
| --- | --- |
| An ID is taken, too old or of a kind that the log refuses | Nothing commits. That write gets its usual answer, such as a duplicate or `conflict`. Those that are not in the log are `refused` with `unbundle`. |
| The leader could not look every ID up just then | Nothing commits, and those writes are refused for the moment, as with `lookups_busy`. |

Send the `unbundle` writes again at once, singly or in a new bundle. All of a bundle's writes get `unbundle`, the first with a `message`, if the gateway is not allowed bundles, or if the bundle exceeds one validator's part of the bound. An edge of an older release calls a bundle `invalid`. Like any refusal, these say nothing of an earlier attempt.

A gateway's share judges a bundle as one large write. So in a rush, bundle no more than your pace allows in 100 ms. A larger bundle may have to wait for the rush to end.

No trim, restore or salvage parts a bundle, and a gateway's or a shard's reader gets all of it. A filter by the time in IDs may pick only some of its records. Kafka's port passes over voids, so read a bundle that mixes voids with payments over the API.
