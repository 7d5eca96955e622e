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

A rush that outlasts the retention is the subject of [sealing from memory](sealing-from-memory.md).

## The p99 at normal load

The target was the 14 ms of `f28009c`. The first guess was that the flush's large steps made the whole difference, and they made 3 ms of it.
To find the rest, jobs were turned off in a trial build. Each figure is one run of five validators at 25,000 writes a second, over gRPC, on one 8-core machine.

| Upkeep that runs | p99, ms |
| --- | --- |
| None | 13.8 |
| The scrub | 14.6 |
| Checkpoints | 15.2 |
| Checkpoints and flushes | 16.1 |
| All | 18.2 |

So upkeep is the cause, and no one job is. `f28009c` flushed only once in a million writes, which made [restarts slow](id-index.md#bounding-the-replay). Checkpoints and flushes every two seconds are the price of the quick restart.

The validators see the same writes, so they all saved at the same moments. `cc58d8c` gives each its own period and step size. Three alternating runs on that machine gave a p99 of 15.2 to 16.1 ms before it, 14.1 to 18.2 with it, and 13.1 to 13.4 for `f28009c`.
**That is no measurable gain, and the target is missed by about 2 ms.** It should matter more with nine validators, where a majority can do without four, but nine overloaded that machine.

## When a checkpoint is due

There were three thresholds: 64 MiB, 16 MiB after 1.5 s, and 1 MiB after 4 s. They lie near one curve, on which the limit falls with the square of the time since the last checkpoint, and that is now the rule.
A limit that falls only in proportion to the time was tried on paper. It would leave a disk of 100 KB/s with 16 s to replay, against 7 s.

## Taking turns

Each validator worked a quarter of the time at random, so now and then most of them slowed their disks at once. With `bdea6cd` they take turns by the time of day, a third at a time, and only for work that can wait.
Nine validators shared one quiet 32-core machine, at 25,000 writes a second for 12 s. In two alternating pairs of runs the p99 was 15.4 and 15.1 ms with turns, and 15.9 both times without. An earlier single pair had it the other way round, at 16.9 and 15.1.
The gain is small because [other changes](a-horizon-for-ids.md#cpu-and-memory) had already made upkeep lighter: with none at all the p99 was 14.8 ms.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

The oldest file goes once the later ones hold `--max-bytes`, or once it has been closed for `--max-age`. A file closes at about 64 MiB, or after an eighth of that age.

Commands take room too, such as 150 bytes for a worker's restart. A trim frees those that follow the last record once they fill 1,000 entries, but while it waits for an archive or a backup, only together with a later record.

| Use | Size |
|---|---|
| The ID index | 6 bytes for each record, and 18 for each remembered ID, by default for seven more days |
| Files that wait for their IDs to be sealed | An eighth of the retention. On a disk with hundreds of gigabytes to spare, a fast rush may borrow half of that for some hours. A large trim there also frees its space only in spare time. |
| Files kept for a validator that is catching up | `--max-bytes` again, and at least 1 GiB. They go if the disk runs short. |
| Rounding | Two files |
| A reserve for when the disk fills | 320 MiB |
