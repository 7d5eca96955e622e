# Coming back

## After a power cut

With cold reads charged, three validators at 11 MiB/s took 11 s from a restart to a commit, and ran at half their rate for the next 20 s. Three seconds allow about 25 MiB of reading.

| What read | Before | Now |
| --- | --- | --- |
| The last segment | All of it, up to 64 MiB | From its last waypoint, up to 16 MiB |
| A summary that the last segment does not have | Up to the whole file again, when its last bytes looked like a length | Nothing |
| The replay | 64 MiB, and most of another 64 while the flush was paced | 16 MiB, and a flush that is written four times as fast |
| The ID index's filters | Up to 250 MB, on every validator at once | Only those after the saved tops; the rest wait for spare capacity |

Together they took the same run to a commit after 1.8 s, and 90% of the rate for good after 6 s. They were not timed one by one.

### The last segment

| Option | Why not |
| --- | --- |
| Segments of 16 MiB | Start-up reads two blocks of every segment. It wins below 64 GB of log, and loses above: a short test would pass, and a day's log would start three times slower. |
| Reading only the frames' headers | Thousands of small reads, one after another, which is slower on a disk that rations operations. |
| A file beside the segment | It needs a sync of its own, and can disagree with the segment after a restore. |
| **A waypoint in the segment** | Chosen. It rides on a sync that happens anyway, and release 0.1.0 reads it as a plain state frame. |

Only the last was built, and the figures for the others are arithmetic. Eight waypoints to a segment broke the bound of 64 bytes of framing for each entry, so there are four.

### The replay

A flush of the index and a checkpoint every 16 MiB cost about half a percent of a rush on the reference disk, by arithmetic, and leave four times as many runs to merge afterwards.
A fast disk would pay that many times a second for nothing, so the interval is a time, 1.5 s, held between 16 and 64 MiB.
That floor was wrong for very slow disks. At 0.5 MiB/s one validator replayed for 32 s after a power cut, while the others had begun 26 s earlier, and it did not catch up within a minute of rush. We first blamed flow control, twice. So 1 MiB is now enough after four seconds.

### The filters

After a restart, every ID older than the restart needed a lookup until the filters had loaded. In a rush that is every outbox.

Loading the watermarks first would not have been enough. They count in steps of a second, and a heavy gateway's next ID is nearly always in the same second as its last. So each gateway's exact highest ID is saved after every table.

### On separate machines

Nine 2-core validators with disks capped at 11 MiB/s and a log of about 4 GB, in a rush. Power was cut to all, and the page caches dropped. Each row is one run.

| Build | Gateways registered | From the restart to a leader |
| --- | --- | --- |
| Waypoints, saved tops and the shorter interval, but flushes paced at 2% of the log | 70,000 | 7.9 s |
| And flushes paced at 8% | 105,000 | 5.9 s |
| And flushes spaced by the gateways that write, not by the highest number | 140,000 | 2.5 s |

In each run 35,000 gateways wrote. In the last, each validator read 27 to 34 MiB. Commits resumed within 3 s, and passed 37,000 a second for good within 7 s; a steady rush makes about 41,000 there.

## Hints in an outage

With no leader, hints stayed at 150 ms, and 35,000 waiting gateways made 170,000 attempts a second.

A hint that only grows with time would also hold a lone gateway for seconds after a long outage, or after meeting one validator that is cut off. So it is the lesser of half the outage's age and a queue that spaces returns at 2,000 a second for each validator.

## A wiped validator

On a disk of 0.3 MiB/s, one sync of a catch-up takes 13 s. The validator's rate was averaged over 2 s, so it read as nothing, then as a burst, and slack came and went with it.
It is now measured from one step of its position to another. Slack ends only when the validator is current, or when its lag has stopped reaching new lows.

Smaller syncs would have smoothed the steps. But sizing them by time starves a disk whose syncs are slow whatever their size.

Its sync time read 69 s, because that counted the wait behind 16 MiB of backlog. It now counts at most the sync before.

Measured again with the new flow controller, the cluster gave up 73% of its rate, and in shorter runs slack sometimes ended after ten seconds.

- While the leader holds back, commits are quick and cannot raise the estimate of capacity. Every long delay could still lower it. It now drifts back to where it was when slack began.
- A catch-up's first syncs are small. The first large one took 15 s, which passed for a failure to gain. A validator now has 30 s to advance at all, and is judged on its gain only when it does.

| The estimate during slack, one run each | Goodput, of about 1,100 a second |
| --- | --- |
| Can only fall | 230 |
| May rise as commits suggest | 730, but the scripted test gave up only 12% |
| The same, but no higher than before slack | 700, and 64% in the scripted test with slow moments |
| **Drifts back in about a second** | 750 |

The last is still 68% and not 80%. The estimate accounts for 22 of those 32 points, and we did not trace the rest.

## Four that return in a rush

Four of nine validators are killed for 8 s in a rush. When they return no voter is to spare, so the cluster gives slack, which should cost a fifth. It cost up to three fifths.

We had blamed an estimate that is learnt while holding back. The seconds showed something else. A catch-up is measured for 2 s before it gets slack, and in those seconds the leader sends each returning validator 16 MiB at full speed. That halved the estimate of capacity. Slack then took its fifth from what was left, and froze it: goodput stood at 26,000 of 41,000 for 14 s, with a commit delay of 20 ms.

- Slack is now four fifths of the mean rate over the last ten seconds with a queue, and takes nothing from a cluster that is already slower than that (`c6b462e`). Alone, this gave about 30,000 in two runs, but of 44,000 and 46,000.
- The pacing under slack kept only 20 ms of unused bytes, so a busy leader lost more at every late step. It now keeps one wait's worth (`020d381`). This was not measured alone.

These are alternating runs on nine separate 2-core machines, with disks capped at 11 MiB/s, Ed25519, and 70,000 writes a second offered. Parts are of the rate in the ten seconds before the loss.

| Build | Rate before | The first 12 s after the return | Worst second |
| --- | --- | --- | --- |
| `23c4400` | 42,041 | 60% | 47% |
| | 33,737 | 66% | 40% |
| `5992e40` | 41,356 | 80% | 70% |
| | 38,572 | 69% | 62% |
| | 37,586 | 62% | 57% |

The last run of each build was stopped during its final check of the log, so its figures come from the bench's live lines. The others were valid, and every promise held.

**The aim of 78% in every second is missed.** The worst second is better, but the mean of the third run is not. Two things remain.

- These leaders are short of CPU, since the network's tunnel and the host take over half of their two cores. Before anything was killed, single seconds fell to 76% of the mean, and the runs lost 10% to 16% while the four were down. We expect that this lowers the mean from which slack is taken, but did not trace it.
- The first two seconds come before any slack. Only a smaller window for a validator that is catching up would soften them. That was not tried, because the same window carries a far follower's ordinary load.

Slack, the measure of a catch-up and congestion moved from `node` to `flow` unchanged in their rules (`a9404b1`). Slack now keeps the catch-ups itself, so the node only lists who is behind. The move saved one constant and no lines.

## Stragglers after a power cut

The power-cut test waits for all nine voters to be current in a rush. Release 0.1.0 passed because it left a third of that disk idle. With the disk full, a voter that came back a second late was still 6,200 writes behind a minute later, in one run of four on a loaded host.
Slack for every voter that is behind would cost a fifth of the rate after each failover. So it is given only in the leader's first minute after its own restart, and only to a voter within eight seconds of the front.

The test still failed about one run in twenty on a loaded host. The late voter's log had caught up, but it applied only about 520 writes a second against the cluster's 850, since each sync of its small ID index waited behind the log's. That looked like a disk too slow to be worth slack. Under slack the log's queue is short, and such a voter gains over 1,000 a second. So a voter whose log is current now counts as worth slack, whatever its lag and its rate.

That is a special case, and we looked for one rule to replace it. None was built, since each fails on arithmetic:

| Rule | Why not |
| --- | --- |
| Slack for any voter within eight seconds of the front, at once or after a wait | A leader that is killed and restarted costs its whole downtime again, with three voters to spare. A disk 10% slower than the rest would set the cluster's pace. |
| Less slack for each voter that is to spare | With one of nine behind, 2.5% takes two minutes to make up three seconds. |
| A budget of slack that refills slowly | It is full at the first failover too. |
| No slack while a voter is to spare | After a power cut the last voter stays behind for minutes, and the power-cut test fails. |
