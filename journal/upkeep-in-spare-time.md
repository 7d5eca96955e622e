# Upkeep in spare time

## The scrub

It read 1 MiB every quarter of a second, from the oldest entry forward. The normal load writes more than that, so with retention it never left the file about to be deleted. It also went ahead of all other upkeep, in a rush too, which cost nothing only because the lab's disk did not yet charge for reads.

A faster forward pass would not do: the reference disk has about 5 MiB a second to spare beside 6 of writes. A pass now runs backward, so it ends at any speed. Its steps adapt to take about as long as one of the log's syncs, and each is followed by a rest three times as long.

The first pass after a start begins at a random entry, so that restarts do not keep it from the oldest. Saving its place would have cost a file and a sync.

**A wrong guess.** After this change about one simulated run in a thousand stalled on a very slow disk, and the scrub's step size was the suspect. The fault was in the simulation: an upkeep job's cold reads took the drive's time but none of the job's, so the scrub never rested.

## Sealing ahead

Sealing at the trim point wrote 24 bytes a record in a rush. It also read every record back, ten times as many bytes, which the lab had not been charging for.

| Option | Verdict |
| --- | --- |
| Always seal records as they come | No reads, but a tenth of the disk in every rush. It is what a rush longer than the retention falls back to. |
| Seal ahead in order, and pause in a rush | After a rush the records have left memory. The reference disk cannot read them back as fast as the normal load writes, so it would never catch up. Not built. |
| Sealed runs anywhere in the chain | It changes what a gap in the folder means, for transfers and backups too. Not built. |
| **Go on from the newest record, and hold those runs back until the gap is sealed** | No stored format changes. A restart loses the held runs, and only their work. |

Two faults were found by the package's own tests while building it. When a trim's sealing went before sealing ahead, the latter fell behind, skipped, and left the next gap, for ever. And bytes that the index had earned while the scrub held the worker were spent in one large step.
