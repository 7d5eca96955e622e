# Under the cap

Keeping under the cap still stands. How the cap and the hosts' pauses are measured was replaced by [measuring at the source](measuring-at-the-source.md).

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

## After an election

A new leader kept the cap only if its own disk had measured one, and took slack off whatever rate it had sunk to. On separate machines, goodput was 54% while the leader's region was away, with one more voter behind. Every grant now carries the cap, and slack is a part of it.

The next run, on other hosts and with no other voter behind, gave 97% from 3 s after the loss. Each second's p99 was 131 to 229 ms, so the limit of 150 was missed. The region was current 30 s after its return, at about 78%, and the full rate was back a second after the lead.

## The onset

Until a cap is met, capacity is a guess that errs several times high, and the onset filled the room for bursts. Between regions, credit is now held to what is committing until a rush has been limited for a second.

| Step | The first second's p99 in the model, on quiet hosts | Light first tries in it |
| --- | --- | --- |
| As it was | 317 to 499 ms | 89% to 99% |
| All credit but light gateways' is held (`a637790b`) | 148 to 188 ms | 95% to 98% |
| **Only the open credit is held, and a cut applies** | 127 to 176 ms | 100% |

A first version could refuse writes for a whole rush without ever limiting, so such refusals now count as overload. On separate machines it gave `peak` an onset with a p99 of 122 ms, but only 93% of light first tries. Its rush had 487,941 a second at a p99 of 127 ms.

## Busy hosts

A queue delays every entry, and a host's pauses only some. So a delay that is neither the disks' nor met by every entry no longer lowers capacity (`flow/standing.go`). Its gain is not shown. With it, `peak-json` gave 923,809 at a p99 of 195 ms while the hosts of the leader's two neighbours withheld 1.8 and 1.2 cores. In the worst spells even the quickest entry waited 37 to 74 ms, so those hosts made real queues.

In the next run the leader fed the near region itself, and not through a neighbour. That gave 1,129,609 at 174 ms, but the hosts withheld only 1.4 and 0.5 cores, and the leader sent 250 MB/s. One such pair decides nothing, so the tree is unchanged.

Floods behind links of 100 Mbit/s did not improve: 97,000 and 83,000 a second at 2.25 and 5 times before, and 97,000 and 85,000 after, with best seconds of 115,000. The onset fell from 72,000 to 57,000. When the link fills, commits fall to a third of its rate or less for some tenths of a second. We suspect entries that are sent again.

The model's pauses of hosts are in `a637790b`. No test used them, so they were removed.
