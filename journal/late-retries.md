# Late retries

## The problem

With a 2.7 GiB log on disks capped at 11 MiB/s and a cold page cache, 80 retries of old writes a second took release 0.1.0 from 20,000 new writes a second to 630.
The backlog then took 80 s to drain. No test had seen it, because the lab's disk charged nothing for reads.

There were two causes. A hit in a derived run named a stretch of 1,024 positions, and all of them were read. And a write that waited for that read kept its credit.

The lab and the simulation now model a page cache, and charge for each block read from outside it. `TestLateRetriesSlowOnlyThemselves` then showed the fault: 1 new write a second of 300.

## Reaching one record

| Option | Index bytes a key | A retry reads | Verdict |
| --- | --- | --- | --- |
| A stretch of 1,024, as in 0.1.0 | 3.7 | 250 KB; 8.4 MB in the test among 100 KB records | The fault |
| A stretch of 64 | 4.2 | Up to 64 entries, when records are large or the load is low | Not built |
| The exact position, then the whole entry | 5 | Up to 256 KiB and one record | Kept for conflicts |
| The position and the file offset | about 6.7 | One block | Not built: 0.7% more of a rush's disk |
| The whole key and a digest, as in a sealed run | 23 | Nothing from the log | Not built: 7% more |
| **The exact position, then only the signature** | 5 | The entry's first block and the signature's | Chosen |

The figures for options that were not built are arithmetic. Exact positions cost 0.5% of the log's bytes.

The signature is a digest of the gateway, the ID and the payload that the log already holds, and the ingress has verified the retry's. So the read needs no checksum: damage cannot make 64 bytes match.
If they differ, the entry is read whole and checked. Packed batches keep their signatures in a column for this. In a batch of rows the reader must walk from record to record, which costs half the entry on average.

Searching for the signature near its estimated offset would have spared that walk. It was dropped, because a gateway could put a signature inside a payload, and so turn its own conflict into a duplicate.

Runs of release 0.1.0 are not rebuilt. That would read the whole log again, and the allowance contains their cost. The new runs have a name that 0.1.0 passes over, so a validator can still go back.

## The allowance

An ingress cannot know that a write needs a lookup, so the leader tells it how many held bytes wait for one, and those use no credit.

A fixed number of places does not work. Random IDs need thousands of cached lookups in a burst, and a cold disk can serve a few dozen in the same time. So the limit is a wait, 250 ms, worked out from the measured time of a lookup.

The hint is 100 ms, and clients double it six times for the one write, to 6.4 s. That can bring a write back before the queue that refused it has cleared, so 800 ms with three doublings was tried (`9999c17`). But a gateway of 0.2.0 still doubles six times, to 51 s. With that release's TypeScript client, 2,000 writes through a leader's death took 20 s or more in 3 runs of 13, against 4 to 6 s in all ten runs with that release's validators. With the short hint back, the slowest of 13 took 12 s.

## Measured

Nine 2-core validators and an 8-core client on separate machines, over gRPC. The log was filled to 2.7 GiB at 100,000 writes a second. The disks were then capped at 11 MiB/s, and the page caches dropped every 5 s.
New writes were offered at 20,000 a second. Each row is one run.

| Build | 80 retries a second: new writes | Their p99 | 800 a second: new writes | Retries answered a second | Drain |
| --- | --- | --- | --- | --- | --- |
| Exact positions and the allowance | 20,000 | Not all were answered | 20,013 | Not taken | 1.02 s |
| And no read-ahead | 20,003 | 7.8 s | 18,583 | 113 | 0.51 s |
| And packed batches, and a scrub that takes only spare time | All, and the rest of the fill's outboxes | 166 ms | 20,008 | 708 | 0.12 s |

The last two changes were not measured apart.

The first row was a wrong guess: a lookup asked for a few kilobytes, so it was expected to cost that. The kernel took two neighbouring blocks for the start of a scan, and the device saw 160 KB a read.
The lab's disk has no read-ahead, and could not have shown it.

## The final figures

These figures are from one run of nine 2-core validators on separate virtual machines, with a 2.7 GiB log, disks capped at 11 MiB/s, and page caches emptied every 5 s. New writes were offered at 20,000 a second.
[`late-retries.yaml`](../scenarios/late-retries.yaml) plays the first row on one machine.

| Retries a second | New writes committed | Retries answered a second | A retry's wait, p99 |
| --- | --- | --- | --- |
| 80 | All | All | 166 ms |
| 800 | All | 708 | 15 s |

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Every retry of a committed write needs a lookup. Gateways take turns, and in a rush old records get only a small part of the disk. A write that would wait over 250 ms is refused as `lookups_busy`. A few new IDs in a million need a lookup too, and get it at once unless their gateway is also resending. A leader that has just restarted gives that answer more often, until it has read its index.
