# Dense IDs, and why sealing still costs more than a tenth

Dense runs were built, and then [taken out](#why-they-were-taken-out). The helpers that write sealed runs stay.

## The problem

Under a short retention, each ID is written in its record and again in a sealed run. That took 21 bytes beside a bundled record's 46, and should cost at most a tenth of the goodput. [Putting it off](ids-stay-in-the-log.md) needs a terabyte of free space.

## The least that must be written

With no retention a record writes 46 bytes and a derived entry of 5. A loss of a tenth therefore allows 10.7 bytes for a sealed ID, which needs no derived entry.

- A UUIDv7 has 74 random bits, and a derived one 73. They cannot be shortened, or a new write could be refused as an old one.
- Its time and position are nearly free only if entries stay in the log's order. Sorted for lookups, they cost 5 to 14 bits more.
- A retry with another payload must get `conflict`. That takes *b* bits of digest, and fails once in 2ᵇ.

The random bits leave 11 bits for the digest. **So no design that copies the ID can lose only a tenth of a full disk.**

| Option | Bytes beside the 46 | Loss, by the bytes | Standing |
| --- | --- | --- | --- |
| **Sealed runs** | **20.7** | **24%** | Kept |
| The same in bits | 20 | 23% | On paper |
| In bits, with a digest of 32 | 16.2 | 18% | Built in `e6138eb3`, and taken out |
| The same in the log's order within each page | 14.8 | 16% | On paper. Every lookup would sort a page. |
| A fingerprint of 32 bits in place of the random ones | 10.7 | 10% | On paper. One new ID in 2³² of a lagging outbox would be called a conflict. |
| Punch the payloads out of the log's files, and keep an index and a digest | 9 | 7% | On paper. It would leave the free space in pieces of 28 KB, and a log of 125 MiB/s that reuses them needs 4,500 writes a second, where such volumes allow 3,000. |
| IDs in a second file of the log, with the same | 9 | 7%, and a second file in each sync | On paper. It is the only one that meets the aim. Torn appends, repairs, transfers and backups would all have to join two files. |

A dense run keeps each key whole, and a void's digest too. So nothing is paid twice, and no cancellation is misjudged. The shorter digest matters only to a gateway that reuses a trimmed record's ID with another payload, and then once in four billion times.

## The worker was the first limit

We took the disk for the limit, but on a busy one sealing did not even keep up. After 20 s at 1.5 million a second it owed 250 to 390 MB, and those records would have been read back. The one worker had about sixteen syncs a second to make, for runs, checkpoints, times and trims, and each waited some 60 ms behind the log's. It also sorted and encoded, at 300 ns a record.

Sorting on four cores and gathering beside the writes did not cure that. A helper for each run did, which encodes and syncs it while the worker goes on.

## Measured

`scenarios/sealing-bundles.yaml` ran on a 32-core AMD EPYC, with modelled disks and `--max-procs 7`. The first two rows ran in turn, and so did the last two, on a host that withheld more. Every answer was right.

| Build | Goodput, thousands | Index written for each record | Owed at the end, MB |
| --- | --- | --- | --- |
| `0f98b8de` | 1,272; 1,633; 1,656 | 9 to 11 | 273, 394, 324 |
| Dense runs, sorted on four cores | 1,801; 1,563; 1,454 | 9 to 12 | 383, 276, 247 |
| **With helpers** | **1,479; 1,446; 1,337** | 16 | **6, 138, 10** |
| The same with no retention | 2,135; 1,879; 1,932 | 5 to 6 | 8, 8, 7 |

The first two rows are no steady state, and flatter those builds. **In the third, sealing costs 23 to 31%, so the aim is missed.** The bytes explain 19 to 23 points. That is more than 18, since light gateways keep their rate and their records are larger. The helpers' 32 syncs a second took 6% of the modelled disk, so they now make 16, which has not been timed. The validators also used up to 5.8 of their 7 threads, of which sealing takes about one.

On nine separate and very busy machines, dense runs without helpers gave 1,464,000 a second, and a run with no retention some minutes before gave 1,730,000.

So putting off stays, where a disk has the room.

## Why they were taken out

Four of the 4.5 bytes that a dense run saved came from the shorter digest. With it, a gateway that reused a trimmed record's ID for another payment would be told, once in 2³² times, that this payment had committed. The manual promises `conflict`, and that is the worst kind of wrong answer. It bought about 6% by the bytes, only under a short retention, and left the aim missed by far. No run showed that gain by itself. A stored form must also be read for ever.

So the figures above for helpers are those of dense runs. With whole digests, expect about six points more. That has not been timed.

## Forty minutes

Over 3,600 unmerged runs forced merges, which read and write each sealed ID again. Two million a second make that many in half an hour. The limit is now an hour's runs at the log's rate. We found this by reading, and have run no rush that long.
