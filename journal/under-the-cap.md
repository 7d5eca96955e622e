# Under the cap

**Problem.** On nine machines in three regions, `peak` used 99% of disks capped at 125 MiB/s, at a p50 of 97 ms and a p99 of 209. A trace of the controller showed entries at the disks for 12 ms while the quota lasted, and for 60 to 110 ms once it was spent. A cap has no knee: the delay is flat, and then a wall. The target asks for only 87% of the disk.

The trace also showed a mistake. The controller allowed for a gap of 55 ms between syncs, although a megabyte is never held back, and one gathers in 8 ms.

## Options

These are one to three seeds of the model in `test/rush`, with the peak's bytes and distances. Each cell is the disks' use, and the far region's p99.

| Option | Flooding wallets | Ordered wallets |
| --- | --- | --- |
| As it was | 100%, 119 ms | 100%, 187 ms |
| Only the gap that is in force counts | 99%, 103 | 99%, 149 |
| And capacity stays within 5% of what has committed | 99%, 100 | 99%, 105 |
| And the leader proposes at 92% of the cap (`b8226c91`, removed by `f97da684`) | 88%, 100 | 83%, 100 |
| **Instead, the fair rate admits 92%** | 93%, 67 | 92%, 78 |

Pacing the proposals only moved the queue to the leader. (That commit lacks the one call of `quota.learn` with which it was run.) Admitting by rate leaves no queue, provided that flooders are not let past their share when the disks look idle.

**Measuring the cap.** The commit rate during stalls read 5% to 10% low, because the controller backs off in them. Between two stalls of one disk, exactly its quota passes. So the leader's writer measures that, and is believed only while a majority stalls too. It read 131 of 131 MB/s in the model, and 123 to 130 on real caps, which also count the file system's journal.

A cap on syncs stalls as well, and shows whatever rate is admitted. Following it down cost a third of the goodput, so a measure that falls is ignored for a minute. Giving up when stalls merely went on did not work: a few outlast the change even on a true cap.

## On separate machines

Each row is one rush of 30 s, on different hosts and with other changes between the builds.

| Scenario | At `2d997388`: goodput, p50 and p99 in ms | At `859bdfe3` |
| --- | --- | --- |
| `peak` | 540,000, 97 and 209 | 462,000, 54 and 133 |
| `peak-json` | 1,073,000, 75 and 160 | 1,092,000, 57 and 135 |
| `peak-flood` | 1,174,000, 87 and 340 (not valid) | 1,023,000, 68 and 172 |

Quiet seconds of `peak` ran at 479,000 with a p99 of 74 to 82 ms, but a checkpoint had lowered that measure. With a full one, 94.5% gave 524,000 at a p99 of 116 ms, with quiet seconds at 82 to 130. So the part is 91%. What remains is the first three to five seconds, before the cap has been met, and spells in which a host withholds cores. The whole cap is tried again after a minute with no stall, in case it has been raised.
