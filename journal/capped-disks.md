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

The root is the estimate of the fixed delay. It is learnt as about 22 ms before the gap opens, where a write with no queue then takes 49, and no dip corrects it. The floor of four fixed delays, less three quarters of the gap, only works round that. A right estimate would allow the shorter wait. [The next section](#the-gap-counted-apart-from-the-fixed-delay) replaced that floor.

## The gap, counted apart from the fixed delay

"The model" is `test/rush`. Its rationed disk takes 6 MiB/s, and is offered 2.4 times that.

Traces of the collapse showed three faults, where we had expected only a wrong estimate.

- **The gap faded just when it was needed.** A stall counted only after a sync of under 15 ms, and a busy disk has none. The gap then shrank, every sync met the ration, and the delay stayed over the wait at any load.
- **Nothing told the controller what an empty queue costs.** The writer now reports how much of the gap an unstalled sync takes. The wait is at least half a gap and four such syncs.
- **Dips learnt the gap as a fixed delay.** On a disk capped by bytes that made the estimate of capacity swing, and each swing called for another dip. They now take half the gap off what they find.

### What each part gave

The rows are steps, so they are not of one build. Each is two to sixteen seeds of the model.

| Part | Without it | With it |
| --- | --- | --- |
| The floor from the writer, and a sync within the gap counts as quick: the worst seed at 23 syncs a second, MiB/s | 3.33 | 4.87, or 3.76 in another series |
| A gap that syncs outlast fades slowly (then in 16 s, now in 30): the same | 3.76 | 5.63 |
| An onset does not count the gap as slowness: MiB/s of 21.4 offered, at 33 syncs a second on a fast disk | 18.7 | 21.2 |
| Dips leave the gap out: the worst p99 after a stall of 2 s, with the shorter wait | 200 ms | 99 ms |
| A stall is judged against the last sync, not the mean: the onset at 20 syncs a second, MiB/s | 2.7 | 5.1 |
| The widest gap is 55 ms, not 60: goodput near capacity on noisy capped disks | 43,500 to 45,700 | 45,100 to 45,900 |

The last row mends a loss that the row before it had made. A gap of 50 ms did as well there, but halved the gain at 20 syncs a second.

Eight fresh seeds gave these figures for the whole change, over the 20 s after the onset. The p99 is the mean over the seeds of their last 15 s.

| Syncs a second | MiB/s before (worst) | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| 12 | 5.88 (5.87) | 5.73 (5.64) | 460 | 408 |
| 20 | 5.85 (5.52) | 5.87 (5.84) | 327 | 201 |
| 23 | 4.25 (3.46) | 5.86 (5.84) | 256 | 177 |
| 25 | 4.42 (3.02) | 5.85 (5.83) | 245 | 168 |
| 28 | 3.77 (3.65) | 5.84 (5.83) | 93 | 156 |
| 33 | 5.36 (5.17) | 5.80 (5.80) | 148 | 124 |

`TestRationedSyncsAreNotTakenForAQueue` now runs 30 cases, of which nine failed before. Its records are five times as large as they were, to keep it quick.

The unseen environments 7,001 to 7,200 show no gain in goodput, and some longer waits. Goodput rose by over 3% in 8 and fell by as much in 11. The p99 fell by a sixth or more in 5, and rose by a fifth or more in 15.
The worst rise was from 780 to 2,101 ms, in seed 7,023, and was not traced. The worst score at the same p99 went from 0.50 to 0.62, and 186 reach 0.9 both before and after.
Seeds 6,001 to 6,200 were spent on a draft, which lifted the worst goodput against any window's from 0.30 to 0.67.

### The shorter wait, on real caps

Three separate 4-core validators had plain ext4 capped at 11 MiB/s. Two more machines sent gRPC writes with synthetic signatures, and each rush was measured for 20 s after an onset of 3 s. The p99 is the worse of the two load machines', and some early runs were read from only one.
Goodput with random payloads was 47,200 to 47,600 in the runs of this table, but for one with 47,000.

| Taken off the target | Capacity may fall once the delay is over | p99 of each run, ms |
| --- | --- | --- |
| Nothing, before this work | Two fixed delays | 126, and on the later build 123 and 127 |
| Half the gap | Two fixed delays | 104, 105, 116, 104, 106 |
| Half the gap | Those and two gaps | 135, 113 |
| Three quarters of the gap | Those and two gaps | 111, 240 |
| **A third of the gap, chosen** | **Those and one gap** | 126, 126, 119, 168 |

**The aim of 110 ms is missed, and the chosen rule is no better than before on this load.** Its run at 168 ms had two bad seconds just after the onset, which were not traced.
The second row met the aim in four runs of five, on a build from before entries gathered for longer. But in the model, near capacity on disks with hiccups, it took 42,100 to 43,500 writes a second where the old wait took 45,800. That is the JSON month-end's case, so goodput won. The chosen rule takes 43,900 to 45,300 there.
The rule of two gaps looked best in the model. On real disks it let the estimate of capacity ratchet up and never fall.

With JSON transfers the cluster took all 90,000 at a p99 of 94 and 103 ms, against 123 in one run before. Under a cap of 300 IOPS it took all 90,000 random writes at 80 ms, and refused none.

### Tried and dropped

- **Counting the gap in the line from which capacity is extrapolated.** A throttle's delay is flat and then a wall, so the estimate swung, and the p99 went from 94 to about 290 ms.
- **Counting a stall after any shorter sync.** A steady disk with a 50 ms stall each second then opened its gap, and its p99 rose from 101 to 136 ms or more.
- **Leaving syncs that outlast the gap out of the floor** brought the collapse back. Leaving out only those over 55 ms gave shorter waits, but 4.5 MiB/s at 12 syncs a second.

### Dips and the p99.9

On the reference disk, the worst second of a one-minute rush was the one with the dip. These are nine validators on one 8-core machine, at 0.7 of month-end's scale.

| Dips | p99.9 of each run, ms |
| --- | --- |
| To a fifth of the queue, every 50 s | 166, 150 |
| To three tenths | 127, 125, 118, 152 |
| The same, but every 300 s while the wait is at its shortest | 95, 88, 99, 91 |

The last row's runs are too short to hold such a dip. By calculation one in 300 s delays 0.07% of the writes, but no long run has shown that.
The price is that syncs which slow down while capacity stays the same go unnoticed for up to five minutes.

### Still weak

- A gap that is left from a spell of stalls lengthens the wait of a busy, steady disk, by up to four and a half gaps. It then halves only in 30 s.
- The floor comes from the leader's own disk. If only the followers are rationed, it is still left to the dips.
- There are four more named constants, where we had wanted fewer. Two unnamed ones and the spacing's running mean are gone.

## Stalls that were not the product's

One run stopped for 3 s after ten minutes. The machines' kernels had just then written out 35 MB of programs that had been copied to them, through the same cap. Later runs synced before the cap was set.
That may be what made the p50 of an earlier 15-minute rush step up in its eighth minute, but it was not shown.
