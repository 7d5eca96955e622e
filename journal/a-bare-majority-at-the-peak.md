# A bare majority at the peak

**The problem.** On separate machines at the whole peak, the leader's region and one more validator were paused. Commits stopped for 1.84 s, and then ran at 67 to 88% of the rate. On one machine the same fault costs 0.66 s, and leaves over 90%.

## Where the time went

We expected a slow election, or a successor that began from a low estimate. The logs and the machines' meters showed neither.

| | The four sound survivors | The fifth |
| --- | --- | --- |
| Cores that its host withheld, of 8, in the rush before the fault | 0.1 to 1.7 | 2.8 to 4.0 |
| Stored in a second of that time, MB | 120 to 151 | 71 to 137 |
| Behind the log as the fault began | | Up to 1.66 million records, or 172 MB |
| Stored in the two seconds of the gap, MB | 13 to 19 | 186 |
| Stored in a second from then on, MB | 71 to 103 | 71 to 100 |

The lag is that of the farthest voter, which may have been a paused one. The fifth's 186 MB show that it was about as far behind.

A leader was elected after 0.5 s. Its first entry needed all five, and so waited 1.3 s more for the fifth, which had been catching up throughout. After that the cluster ran at the rate that this host had managed before the fault.

So **the gap is the longer of the election and the slowest survivor's lag over its own rate,** and the rate afterwards is that survivor's. No protocol does better once the fault has come, since a commit needs those bytes on that disk.

## What could be done before the fault

| Option | Verdict |
| --- | --- |
| Hold the cluster to the slowest voter, so that all are within half a second | By these meters it costs a fifth of the goodput for as long as one host of nine is starved, which was so in two more runs of five. One slow disk would set the pace. Not built. |
| Count a log with a hole towards the majority | The hole is committed, and its other copies may be on the paused four alone. It would also need a log that grows in two places. Not built. |
| **Take its gateways from a starved host** | [Built](leaving-a-starved-host.md). That leaves its cores to the log. |

The status already counts a voter that is a second behind out of the margin.

## A needless move of the lead

In a healthy rush with bundles, a leader gave way after 5 s because its links to other regions seemed to lose packets. At 90 MB/s, any leader's bursts take several round trips to cross between regions, and none within its own, which is just what losses look like. From 4 MB/s on, such spikes now count only from 50 ms, as spikes on all links do. Losses that matter soon bring the log under that rate.

That run did not log the delay, so a standing queue, which still counts from 25 ms, is not ruled out. The line for a handover now gives it.

## The test of lossy links

Its chance of a stall in each 10 ms [had been raised](checks-of-0.7.0-faults.md#the-test-of-lossy-links) from 1% to 3% and 6% until it passed. A model that had not written it traced the leader's measure at each.

| Chance | Added to a round trip, by calculation | The leader measures | It moved after | At fault |
| --- | --- | --- | --- | --- |
| 1% | 9 ms | 0 to 8 ms | Never | The test. A move would spare a third of the writes 9 ms, and a handover must gain 10. |
| 3% | 26 ms | 10 to 19 ms | 8 to 12 s | The system, which took up to 8 s to believe a delay that it reads at half its size. |
| 6% | Over 50 ms | 11 to 23 ms | 6 to 8 s | |

That patience had been for the rush's spikes, which now have their own rule. So under a light load a delay between regions counts in full, and the test is back at 3%. It passes ten seeds of ten.

We also tried to make the measure truer, by the mean of the writers' links and a lower baseline. It read a little more, and one seed of six still took 11 s. One follower's thin link would also have been charged to the leader.

## The lead in a rolling restart

A stopping leader chose the longest log among equals, which was often the next validator to be stopped. Nine restarts in 7 s moved the lead five times. It now takes the equal that is farthest from it in the roster, since people and orchestrators go by that order, up or down. That leaves two moves.

In `scenarios/rolling-restart.yaml` at a scale of 0.2, on a crowded machine, the worst second kept 80, 78 and 84% of the rate in three runs, and 77% in one before. **The aim of 85% is missed.** The worst was always at the second move, whose successor had itself been restarted 2 to 4 s earlier. One run left 100 writes `unknown`, since that successor had yet to read its IDs back. At this pace every voter that is near enough to lead is so fresh. [Restarts three seconds apart](holding-through-a-handover.md#measured) kept 93%.
