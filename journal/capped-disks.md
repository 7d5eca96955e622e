# Where a capped disk's other 30% went

**Problem.** On separate machines whose disks were capped at 11 MiB/s, Weir committed 31,000 writes a second. A probe of large synced appends got the bytes for 44,400, and the lab's disk of the same rate gave 42,600.

The machines were virtual, with 2 cores each. The data folder was ext4 with a journal, in a loop file on the capped device. Each figure is one run unless it says otherwise.

## What a sync costs

A probe wrote 100 KB and called `fdatasync`, over and over, and read the device's counters. "Extra" is the bytes beyond the probe's own.

| Way to write | Device writes a sync | Extra a sync | Under 11 MiB/s | Syncs a second under 300 IOPS (of 300 KB) |
| --- | --- | --- | --- | --- |
| Append | 9.1 | 41 KB | 7.8 MiB/s | 30 |
| Append, then rename the counter's file (as the log does) | 9.0 | 45 KB | 7.6 | 33 |
| Into space from `fallocate` | 9.1 | 45 KB | 7.7 | 31 |
| The same, with `FALLOC_FL_KEEP_SIZE` | 9.1 | 45 KB | 7.6 | |
| Append with `O_DIRECT` | 8.7 | 44 KB | 7.7 | 30 |
| `fallocate` and `O_DIRECT` | 7.2 | 37 KB | 8.0 | |
| Over blocks that were written before | 2.3 | 5 KB | 10.4 | 137 |
| Append on ext4 with no journal and no loop file | 3.1 | 8 KB | 10.1 | 74 |

A sync that changes a file's size or its extents commits the file system's journal. That was 25 to 29 KB, and the loop file added the rest.
The first guesses were wrong: preallocation only swaps a change of size for a change of extents, the rename costs one block, and the rewritten last block another.

The device was never idle. Weir had it at 11.0 MiB/s, and wrote 368 bytes for each record of 246, in 63 to 79 syncs a second with 48 to 60 KB extra in each.
So many syncs come from the throttle, which passes requests at once until its quota is spent and then stalls for about 100 ms. After a stall, one sync takes what gathered.
The next six or so take 2 ms each, hold 2 ms of records, and spend the rest of the quota on the journal.

## Options

| Option | Result |
| --- | --- |
| A wider window (`target_delay: 400ms`) | 44,000 a second in 10 syncs, but at a p99 of 262 ms. Normal load is unchanged. |
| Fill the next segment with zeros | Not built. It writes every byte twice, which halves a disk that is capped by bytes. |
| Write over trimmed segments | Not built. By the probe it would cut a sync's cost to a ninth, and gain up to 10% more. But it helps only once retention trims, it keeps trimmed records on the disk, and a segment's size would no longer mark its end. |
| Rename less often | Not built. It gains 1% at 24 syncs a second, and weakens the evidence of a restored folder. |
| **Keep syncs apart while the disk stalls** | Chosen. It changes no file and no guarantee. |

## Spacing

This is the first rule, which [a later one](#a-gap-that-widens-by-steps) replaced.

The writer leaves a gap from one sync's start to the next: twice the sum of the squared deviations of the last second's sync times, over one second, and at most 50 ms.
That sum is how much longer than the mean is the sync that a write typically arrives in. It is near zero on a disk that is steady, however slow, so such a disk is left alone.
A lone stall of 100 ms on a fast disk does cost something: a gap of 20 ms that fades over a few seconds. A megabyte that is waiting is never held.

On three machines capped at 11 MiB/s, with 25,000 and then 90,000 writes a second offered:

| Rule | Controller | In the rush | Its p99 | Syncs a second | Device bytes a record | p50 and p99 at 25,000 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0.1.0's | 31,600 | 95 ms | 63 to 79 | 366 | 35, 76 ms |
| Variance | 0.1.0's | 41,800 | 116 ms | 23 to 25 | 277 | 15, 43 ms |
| None | A draft of the new one | 33,900 | 98 ms | 56 | 342 | 40, 88 ms |
| Variance | That draft | 41,900 | 133 ms | 24 | 276 | 13, 33 ms |
| The squares themselves, once | That draft | 41,800 | 455 ms | 23 | 276 | 13, 44 ms |

The last rule was the first idea. On a steady disk its gap comes close to a sync's own time, so it can leave that disk idle.

On nine machines of 4 cores, with packed batches and 0.1.0's controller, one build was run with the gain at 0 and at 2. The rush lasted 12 s:

| Disk | Without spacing | With it |
| --- | --- | --- |
| Capped at 11 MiB/s | 21,500 a second, p99 80 ms, in 147 syncs a second | 42,500 and 42,800, p99 96 and 111 ms, in 23 |
| Capped at 300 IOPS | Not run | All 90,000, p99 85 ms |
| The reference disk, modelled | 40,900, p99 93 ms | 41,500, p99 92 ms |
| Not capped, with 400,000 offered | 283,000, p99 133 ms | 304,000, p99 141 ms |

The last two rows show no harm, and single runs cannot show more. Under the cap the device now takes 270 bytes for a record of 237, and the difference is still mostly the journal.

## The lab's disk

The reference disk is unchanged. Its 2 ms for each sync is the time of 23 KB, which is about what ext4's journal takes, and charging for the journal too would count it twice.
What the lab lacked was the throttle, so `syncs_per_s`, `cap_mib_per_s` and `sync_bytes` were added. With 0.1.0's controller and no spacing, on the same three machines:

| Disk | Default settings | `target_delay: 400ms` |
| --- | --- | --- |
| Capped at 300 IOPS: 6.3 to 8.9 device writes a sync | 7,100 a second, p50 57 ms | 90,100, p50 75 ms, p99 178 ms |
| `{sync: 2ms, syncs_per_s: 33}` | 5,500 a second, p50 63 ms | 90,000, p50 73 ms, p99 133 ms |

## A gap that widens by steps

A probe showed that the throttle works in slices of 100 ms, and that even writes just under the cap never stall. The first rule needed steady stalls to keep its gap open, so it could not get there.
With `61ea529`, each stall that follows another within a second widens the gap by 10 ms, up to 60, and the gap halves in 4 s without them.

Nine 4-core validators ran on separate machines capped at 11 MiB/s, with Ed25519 and single HTTP writes. The folder was in a loop file, where a sync costs 39 KB besides.

| Rule | Goodput | p99, ms |
| --- | --- | --- |
| Variance | 42,601 | 180 |
| A fixed gap of 55 ms | 43,711 | 131 |
| **Steps** | About 43,600 | 119 to 143 |

In a rush the cluster offers the disk all that it can take, so it still meets the cap, and the stalls do not end. They are shorter, since the journal no longer spends the quota.

## How long to queue on a throttled disk

A queue buys goodput by spreading each sync's cost. Where the gap sets the number of syncs, it buys almost none. So a shorter wait was tried, which on the reference disk is 59 ms. Each cell is one run of 30 s on the same kind of machine.

| The wait | Plain ext4 | In a loop file |
| --- | --- | --- |
| 59 ms | 47,332 at a p99 of 111 ms | 44,315 at 166 |
| Less 0.3 of the gap | 47,169 at 99 | 43,988 at 91 |
| Less all of the gap, with a gap of at most 30 ms | 46,776 at 78 | Not run |
| The same, at most 40 ms | 44,777 at 291 | 40,246 at 166 |
| The same, at most 60 ms | Not run | 34,054 at 244 |

The second row would have met the aim of 110 ms. The last two show the cliff beside it: a wait under the delay of an empty queue passes for overload at any load, and capacity is lowered for good.
In the model of a disk that rations 23 to 28 syncs a second, the second row's rule fell over that cliff in about half the seeds, to a third of the rate. **A collapse on some disks is worse than 12 ms on others, so the wait was not shortened.**

The root is the estimate of the fixed delay. It is learnt as about 22 ms before the gap opens, where a write with no queue then takes 49, and no dip corrects it. The floor of four fixed delays, less three quarters of the gap, only works round that. A right estimate would allow the shorter wait.

## Stalls that were not the product's

One run stopped for 3 s after ten minutes. The machines' kernels had just then written out 35 MB of programs that had been copied to them, through the same cap. Later runs synced before the cap was set.
That may be what made the p50 of an earlier 15-minute rush step up in its eighth minute, but it was not shown.
