# One ranking of leaders

**The problem.** Five places judged leaders, each from a list of faults. Four of four crashes of the leader elected a far validator, which took writes from 16 to 165 ms for good. A leader with a tenth of a core kept the lead, as did [one whose link slowed by degrees](bugs/slow-leader-keeps-the-lead.md).

## Telling a slow leader

[A later entry](what-writes-lose.md) replaces the median that this section measures by. The trial stays.

The measure is the round trip of beats on the bulk lanes, from loop to loop, less each link's floor. It rises with a full link and with a busy core alike. But a leader is loaded and its followers' links are idle, so it cannot say alone whether another would do better.

| Option | Verdict |
| --- | --- |
| Hand over when the rate falls | Built earlier. It [unseated healthy leaders](bugs/handover-to-a-slow-follower.md). |
| Let each voter lead, and keep the best | It costs eight handovers in any rush that the cores limit. Not built. |
| Measure every link's width all the time | That adds traffic between regions when nothing is wrong. Not built. |
| **Followers load their links once, when the leader's delay is high** | Chosen. They must carry twice what the log gains in that delay, in half of the time. |

The trial also replaces the ballast on pre-votes, and the count that limited how many leaders could be shunned in a row. `TestAHealthyLeaderStaysWhenItsFollowersLinksSlow` had failed on 2 of 24 seeds, and now passes on all (`-script-seeds 24`).

Between regions, the trial allows six round trips for TCP's slow start, so it can pass wrongly. A successor that is as slow as the last leader therefore stays.

## Measured

Rows with real processes are single runs on a shared machine.

| Case | Before | After |
| --- | --- | --- |
| The leader's link slows to 4 Mbit/s in steps | 224 of 932 writes a second | 545 of 990 |
| It is stopped for 90 ms in each 100 | It stayed | Replaced after 4.3 s; 948 of 994 |
| Its disk hangs, beside syncs of 600 ms | Replaced after 12 s | 4.0 s |
| The leader or its region is lost, 100 times in the simulation | | A gap of 0.8 s at most |
| Its region is paused for 8 s, and 45 s after that the next loses power (`peak-region-loss` at a scale of 0.015) | | Gaps of 0.76 and 0.16 s, and nothing lost |

The gain for a hung disk comes only from calling a disk stalled at 1.5 times the median and a second, where it took four times.

Over half of that gap is the wait for a silent leader. A follower that has just lost one waits the whole election timeout for the next.

## What went wrong

- **Two moves for one return.** A far leader gave way to a nearer voter just before the preferred region's links counted as steady. A move now waits for a voter that has just come back, and for any weightier move that is pending.
- **Thin links passed the trial** when all were thin, since a stuck leader's load is tiny. A link must now also carry 64 KiB a second.
- **Votes waited behind upkeep.** With syncs of 600 ms, a checkpoint or the index got to the disk before each of a handover's two votes. Upkeep now yields for up to 5 s, which took one seed from 7.5 s to 6.7. A seed beyond the test's three still takes 7.2 s.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

| The better voter | After |
| --- | --- |
| Has no fault in its disk, log or ID index | 5 s at most |
| Has links to more voters | 3 s |
| Is not being removed | At once |
| Is not slow. Lost packets, full links or a busy host add over 10 ms to a slow voter's round trips, and three times as much as to the others'. A leader is also charged what its writes lose on the way. | 3 s. Spikes on all its links, or above 4 MB a second, count only from 50 ms, and not if its own pauses explain them, since any leader's work makes those. A registration with no writes beside it moves no leader. |
| Is in a region that comes earlier in `weir leader prefer` | 3 s |
| Is nearer to a majority, by a third and by 10 ms | 3 s, and a minute after the last handover |

A leader that gave way for slowness counts as slow for a minute, and twice as long after each repeat. If only its links to other regions were slow, its whole region does. `weir status` names each slow voter, and the cause.
