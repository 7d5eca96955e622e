# Checks of spreading over narrow links

A model that had not written the code checked [bodies from their origins](bodies-from-their-origins.md) against 0.6.0.

## A link that narrows

**The problem.** In `scenarios/thin-link.yaml` at half scale, the leader's narrowing gave a second with a p99 of 606 ms, a third of the goodput, and a change of leader.

Any validator could send 160 MB a second until its link proved full. So a leader with a log of 5 to 11 MB a second sent eight copies of it, even in a rush. The proof takes eight beats, which wait in that very queue. The rule that moves the lead was right, since the queue was real. The ramp guarded only whole entries, and only against links that were thin already. An origin's bodies had no guard.

**The change.** That allowance is now 4 MB a second, and the ramp is gone. Above it a validator sends at most 2.5 copies of the log, as it already did at the peak.

| Longest commit in the model, once links narrow to twice the log | Before, ms | After |
| --- | --- | --- |
| Whole entries | 1,874 | under 40 |
| The leader's bodies | 159 | under 40 |
| One follower's bodies | 671 | under 40 |

These are short runs of `thin-link` at full scale on an idle machine, three of each in turn. No run changed its leader, and every answer was right.

| Worst second's p99, ms | 0.6.0 | After |
| --- | --- | --- |
| From when the leader's link narrows to 150 Mbit/s | 92, 85, 85 | 92, 91, 91 |
| Every link at 300 Mbit/s, in the rush's first two seconds | 160, 135, 133 | 112, 128, 148 |
| The same, later | 84, 88, 92 | 91, 97, 92 |

The reported change of leader at 300 Mbit/s was not reproduced. Two runs of the earlier code on a crowded machine, at half scale, had worst seconds of 434 and 197 ms, but 0.6.0 had 377 and 236 there.

**The price.** A moderate load of small Forwards goes down the tree again, as in 0.6.0. At the normal load of `busy-hosts`, on a crowded machine, the p50 rose from 36, 34 and 36 ms to 40, 46 and 44. The p99 rose from 100, 118 and 117 to 107, 141 and 125. A log of over about 90 MB a second is spread as before.

We chose this because a bad second in a rush costs more than that. A brake that acts within one commit might keep both gains, and was not built. It would have to tell a full link from a disk's queue or a host's pause.

## Regions behind on full lines

*Replaced by [catching up over thin lines](catching-up-over-thin-lines.md).*

These runs of `scenarios/capped-lines.yaml` were on a crowded machine, with the status read about once a second. About 15,700 writes commit a second, and every answer was right.

| When | The worst lag of a voter |
| --- | --- |
| As the rush begins, in four runs | 5,112; 7,610; 19,435 and 30,971 records, or up to 2 s |
| In the steady rush, in one run | 10,822, or 0.7 s |
| After the near region's pause of 8 s, in two runs | It grew until the rush ended: to 172,338 in 8 s, and to 553,000 in 50 s. |

So a region that has been away does not catch up in a rush, which is a known issue. The probable cause is `waitingPays`: on a line that is slower than the disks, waiting for a neighbour never seems to pay, so all three fetch the same entries.

We tried always waiting for that neighbour while the lines are full, and giving answers the lines' delay. In its one long run the far region was 44,008 records behind from the onset when the near one was paused, and nothing committed for 9 s. We could not tell whether the trial caused that, so it was left out.
