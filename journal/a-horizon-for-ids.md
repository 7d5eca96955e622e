# A horizon for IDs

## The problem

Release 0.2.0 sealed every ID before its record was trimmed, and kept it for ever. At 25,000 writes a second that is 19 TB a year on each validator, all of which a replacement fetched before any log.
In a 40-minute rush with 1 GiB of retention, sealing took 8% of the disk with random payloads and 14% with JSON.

## What is kept

A trimmed UUIDv7 leaves only its gateway's limit in a tombstone, and an ID under the limit that is not found is too old. Tombstones are runs, whose limits are entries. So merging, transfers, repair, the scrub, backups and `weir verify` needed almost nothing new.

| Option | Standing |
| --- | --- |
| Fold the watermarks that derived runs already have | On paper. They count in steps of 1,024 ms, so a write just after a trim by hand would be too old. One ID from a fast clock would block its gateway, and random IDs would have to be read back from the log. |
| A limit of the ID's first 8 bytes | Built first. `weir write` counts up in the last 8, so a long run became too old against its own first lines. |
| **A limit of all 16 bytes, gathered from the batches' heads while they are in memory** | Built. About 15 bytes for each gateway in each eighth of the retention. |
| Keep only a hash of each random ID | On paper. After a billion of them, a 38-bit hash would call 0.4% of new writes too old. They are kept whole. |

Dates decide only which IDs are kept whole: those more than 10 s ahead of their batch, or of the last batch before the trim. Safety needs no clock, since every key is either kept or under a limit.

## Making the answer final

Validators make tombstones at different moments. One leader could call a write too old, its gateway could send it under a new ID, and a delayed copy could then commit under a leader that still knew it to be new.

| Option | Standing |
| --- | --- |
| Replicate the whole tombstone with each trim | On paper. It adds up to 15 MB to a trim at a million gateways, and the random IDs still need local runs. |
| Have every validator work out the same tombstone | On paper. Sealed runs have no dates, so validators would disagree on which IDs were ahead, and a leader would refuse writes until it had read back to the exact trim point. |
| **Commit a gateway's limit when a write is about to be called too old** | Built. It costs nothing until then, and local tombstones are free to differ. |

A limit changes its page of gateways. Under a stream of late retries a joining validator would never have fetched a consistent set of pages, so it accepts a page that differs only in higher limits.

## A hundred retentions

Five validators of `0f16905` shared one 8-core machine, with the reference disk modelled, for one run of 20 minutes at 25,000 writes a second. Sizes were a sixteenth of the month-end's: 64 MiB of retention, 4 MiB files, a span of 65,536 and 2,200 gateways. Every promise held.
One validator lost power three times and was wiped three times, each for a second, both early and late. The other figures are one untouched follower's means. `TestNothingGrowsThroughAHundredRetentions` counts the same in bytes.

| | Retentions 2 to 13 | Retentions 96 to 107 |
| --- | --- | --- |
| The folder without its reserve, MB | 82.7 | 83.1 |
| Resident memory, MiB | 190 | 194 |
| Index bytes written a record | 6.2 | 6.1 |
| From a power cut to being current, s | 4.9, 5.0, 5.1 | 4.8, 4.5, 4.2 |
| From a wipe to voting, s | 16.9, 18.4, 16.3 | 18.0, 17.9, 19.1 |

## The derived index in a rush

What was left was 6 bytes a record of derived runs, which a short retention deletes within two minutes.

| Option | Standing |
| --- | --- |
| Shorter hashes, and a batch in place of a position | On paper: about 3 bytes. Such runs could not be merged, nor give the filters after a restart. |
| Write nothing in a rush | On paper. A restart would replay up to the whole retention: 93 s for 1 GiB. |
| **Hold the entries in memory, and write only each run's watermarks** | Built. The index writes 1.3 bytes a record in all, tombstones included (`BenchmarkFollower`). |

Five validators with the reference disk modelled shared one quiet 32-core machine, with 192 MiB of retention and 110,000 JSON transfers a second offered for 32 s. Then all lost power. Each build ran three times, alternately.

| | Runs written (`42d4d21`) | Runs held |
| --- | --- | --- |
| Goodput in the rush | 78,698, 78,846, 79,032 | 83,605, 83,535, 83,551 |
| Its p99, ms | 114, 110, 110 | 102, 100, 102 |
| The gap at the power cut, s | 4.4, 4.2, 4.2 | 3.8, 3.3, 3.8 |
| Peak memory, MiB | 217, 220, 224 | 230, 235, 237 |

The second build also added IDs in batches, which saves only CPU. Its price shows after the power cut. Writes that were in doubt were all settled, but nearly all resends of records from 2 to 12 s before the cut were still unanswered 20 s after it. In the first build they took up to 20 s.
Holding gains for as long as the retention fits in about 10 million records, and for the first 10 million of a rush with a longer one.

## CPU and memory

`BenchmarkFollower` is all that a follower's index does for a record. These are three alternating runs on a busy machine, so only the ratios mean much.

| Change | ns a record |
| --- | --- |
| Before | 450, 448, 452 |
| Add a batch at a time, and test each slot once in a flush | 387, 402, 358 |
| Tables of a quarter of a span | 270, 343, 316 |

With 1 GiB of JSON retained and three validators committing some 160,000 a second, the smaller tables took a follower's live heap from 134 to 115 MB, and the worst validator's peak from 324 to 287 MiB. The index was 72 MB of the 115: 46 of held runs, 20 of filters and 6 of tables.

## The whole month-end

Release 0.2.0's runs had modelled disks and synthetic signatures. Those of `5c7cbe0` had really capped disks and Ed25519, on which 30 s of 0.2.0 gives 46,120 a second where its modelled minute gives 43,270. So the first two rows overstate the horizon's own gain by about that much.

| Writes a second | Random payloads | JSON transfers |
| --- | --- | --- |
| 0.2.0, 40 minutes with 1 GiB of retention | 38,646 | 61,018 to 65,000 |
| **Now, the same** | **46,919** | **89,560** |
| 0.2.0, with a retention that outlasts the rush (a minute or less) | 43,270 modelled, 46,120 capped | 79,163 modelled |
| Now, with no retention (15 minutes) | 46,092 | 88,841, with one validator lost |

Against a long retention, then, random payloads gain almost nothing during the rush, and what is saved is the sealing afterwards. A short retention is now the faster one, because the whole derived index fits in memory. With none, it is written again after the first 10 million records.
The median wait showed no step in the 40 minutes: each minute's stayed between 70 and 83 ms.

## What was deleted

Sealing ahead had five modes. Holding sealed entries in memory for a rush's first minute cost 96 MiB, and a mode for trims that overtook sealing was reached only after another mode had left a gap. Both now concern only logs that remember IDs, and went with `42d4d21`.

## Wrong guesses

- Small merges of tombstones came last among the due work. With a tiny retention the worker never reached them, and 20 files a second piled up.
- A lookup with `min_position` gave `too_old` from a validator that might be behind. Like `not_found`, that answer needs current knowledge.
- One seed in 1,500 recovered from a validator that had forgotten IDs on a peer's word of a trim which its own log lacked. The new epoch now keeps that trim.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

An ID that is no UUIDv7 takes 27 bytes for ever. Neither a void nor an ID dated in the future makes newer IDs `too_old`.
