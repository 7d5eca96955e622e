# The ID index at a million a second

## The problem

The index was built for 45,000 writes a second, on the consensus loop. At the peak it gets over twenty times that, and most come from wallets whose 24 outboxes interleave their IDs.

| Change | Why |
| --- | --- |
| IDs are checked 64 at a time, with no lock (`e4f36725`) | Their cache misses overlap, and any worker can ask. The highest IDs of gateways share 65,536 places, so that they stay in the processor's cache. |
| Filters have 32 bits a key where IDs come out of order (the same) | One false hit in a hundred would touch every large request. |
| Half a second of batches stays in memory (`accd8b0f`) | The cache held 40 ms, so upkeep read every batch back twice. |
| A fast log gets runs of a whole span (`d8614b92`) | Each of upkeep's syncs waits behind one of the log's. |
| Its payloads are digested on four cores | Gathering went from about 280 to 235 ns of the worker's time for a record, in one run each on a busy machine. |

The gains of the first four were not measured apart.

## Costs

`BenchmarkPeak` has 20 million records and a million gateways. Each row is one run on two cores of a busy machine, in nanoseconds a record.

| Workload | Check | Add | Upkeep | Lookups in a million |
| --- | --- | --- | --- | --- |
| A long retention | 144 | 51 | 127 | 38 |
| `remember_ids: 0` | 159 | 54 | 164 | 38 |
| Sealing | 152 | 52 | 358 | 38 |
| Random IDs | 231 | 47 | 143 | 80 |

## Sealing in the rush

A JSON record takes 110 bytes, and its sealed ID 24. So a disk of 125 MiB/s holds 975,000 a second at most, and **a million is out of reach with a short retention and the default memory for IDs.** One validator with 1.5 GiB of retention committed 781,000 a second for 24 s. Sealing kept up, with its worker two thirds busy.

Before the digests were shared out, three validators on a machine that lost three or four cores to its host committed 621,000 and 731,000, against 656,000 and 791,000 with `remember_ids: 0`. Sealing there fell up to 13 million records behind the trims.

On separate machines, a rush of 30 s gave 920,131 a second. Records took 102 bytes there and the index 23, which puts the ceiling at 1,040,000. But that was no steady state: the validators had written only 330 to 620 MB of about 610.

The worker gave up records that it had not gathered within a second, and a few stalled syncs take that long. Since `5d3f1dab` it has four seconds, and a fast log gets larger scans and late steps. With one validator and syncs of 40 ms, the old build left a gap to read back, and the new one none. On a disk capped at 100 MiB/s both kept up, at 789,000 and 788,000 a second, which filled it. So no gain of the larger steps has been shown. Each figure is one run.

A long retention seals nothing until the rush ends. But 128 GiB counted as long, and the peak fills that in 19 minutes, after which every record would be read back. A retention must now also hold three hours at the log's present rate.

## Why random IDs take more than 64 MiB

Filters once held 50 million IDs at 10 bits each, in 64 MiB. A false hit then cost a read. Under the ration it passes for a resend, and is refused in a storm. By calculation, no filter of that size can have fewer than one in 1,600. Sharp filters of that size would cover only 17 million IDs, after which every new one would need a read. So random IDs take 4 bytes each, up to 384 MiB, and IDs in order keep the old limit.

## Forty minutes

The filters stop growing at 100 million IDs. After that only the list of runs grows, by one a second. `BenchmarkPeak` with a long retention held 549 MiB after 200 million records, and 558 after 2.4 billion. That is the index alone.

Three validators at 8% of the peak, short of cores, took 228 MiB after two minutes and 247 after ten.

**The outboxes of a wallet drift apart.** In that run, the IDs that they were sending lay 5 s apart at first, and 13 s after nine minutes. With `remember_ids: 0`, 0.2% of attempts were `too_old`. Between machines, the far region's outboxes ran an eighth slower than the leader's. They would leave the filters after 14 minutes, and be 290 million records behind after forty. [Filters of old runs](backlogs-between-old-ids.md) have memory for only 38 million more.

So a validator now keeps a sharp filter for as long as one new ID in 256 needs it, up to 400 million IDs in 1.5 GiB. Its memory then grows by 4 bytes for each record of drift. In a small test with a drift of 267 spans, lookups fell from a third of all writes to under one in 200. The pace has since been made to favour a gateway's older backlogs, which should keep the drift small.
