# Upkeep in spare time

## The scrub

It read 1 MiB every quarter of a second, from the oldest entry forward. The normal load writes more than that, so with retention it never left the file about to be deleted. It also went ahead of all other upkeep, in a rush too, which cost nothing only because the lab's disk did not yet charge for reads.

A faster forward pass would not do: the reference disk has about 5 MiB a second to spare beside 6 of writes. A pass now runs backward, so it ends at any speed. Its steps adapt to take about as long as one of the log's syncs, and each is followed by a rest three times as long.

The first pass after a start begins at a random entry, so that restarts do not keep it from the oldest. Saving its place would have cost a file and a sync.

Steps through the page cache are quick at any size, so they grew to 400 KiB, and the first one beyond the cache held a simulated disk of 100 KB/s for two seconds. A step that takes over 250 ms now sets a ceiling, which doubles each minute. In three simulated runs, the longest wait for that disk, sampled twice a second, fell from 1.6 s to under 0.3 s.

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

## What it gained

`scenarios/retained-rush.yaml` on the reference disk, with nine validators on one quiet 32-core AMD EPYC machine. `50e2e54` and its parent took turns, and each figure is one run.

| Run | Before | After |
| --- | --- | --- |
| Goodput in the rush, with a full retention of 512 MiB | 31,716 | 43,284 |
| The same without a retention | 43,306 | 43,237 |
| p50 and p99 at normal load, with that retention | 57 and 91 ms | 16 and 30 ms |
| p50 and p99 in 45 s of normal load on a new log, with no retention | 11.8 and 23.6 ms | 12.4 and 20.5 ms |

The first row is the gain of sealing ahead, and the last that of the smaller steps. In the first "before" run the machine's cores also waited 47 s in all for their host, against 2 s in the other.

**The target of 14 ms at normal load was missed.** The guess was that the flush's large steps made the whole difference, and they made 3 ms of it. With the scrub turned off, a rough run at a tenth of the scale was no faster. The rest has not been traced. A rush longer than the retention was tested, but its goodput was not measured.

## A rush that outlasts the retention

Leaving every record unsealed until the trim point reached it passed the scaled tests, and failed on separate machines with 1 GiB of retention: goodput fell from 42,000 to 24,000, because a whole retention was then read back cold.
A rush now seals 640 MiB behind the front, where the records should still be in memory. On real capped disks the trims then kept up, at 38,700 a second. On the modelled disk they did not, and the log grew to 8.5 GiB in 26 minutes: that page cache is direct-mapped, and by arithmetic loses half of such blocks.
Sealing as records arrive would read nothing back. It is the next thing to try for short retentions.
