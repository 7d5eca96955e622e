# Stalls under capacity

The stall's own room was replaced by [one that it shares with bursts](measuring-at-the-source.md#one-room-for-bursts-and-stalls).

**The problem.** `TestGatewaysBehindSharedProxiesKeepTheirShares` [failed now and then](occasional-failures.md#the-full-run-at-03328177). Its simulated twin failed in the same two ways once every disk was stopped for 200 ms. So one pause of a host refused writes at 60% of capacity. The test is unchanged, and the product is mended.

| Stall, on five seeds | Refused under capacity, before | After | Merchants refused in 5 s of flood, before | After |
| --- | --- | --- | --- | --- |
| 200 to 500 ms | 18 to 248 | 0 | 0.1 to 7.1% | Under 0.5% |
| 500 ms at month-end's normal load | 12,154 | 0 | | |

**The rule** is in `flow/stall.go`. A gap between commits that is longer than a turnaround, and that the queue does not explain, is a stall. For up to half a second, the queue may grow by what would have committed. Outside a rush, that part of the queue is no sign of overload. In a rush the heavy gateways still make way, and gateways far under their share are not cut. A second long gap soon after is a slower disk, and gets nothing. The bound holds as before, since credit never passes a ceiling.

**What we tried first.**

| Try | Result |
| --- | --- |
| Room for the stall, taken back at a fifth of capacity | It still refused up to 53, and 5,780 at month-end. We had guessed that the queue shrinks once a stall ends. It goes on growing to about 1.6 times, since the whole backlog commits in one sync. So the room doubles then, and lasts through those echoes. |
| Any gap over a turnaround is a stall | A flood's first large sync passed for one, and its p99 went from under 300 ms to 720. The work that the last commits left now explains as much of a gap. |
| In a stall, cut exactly at half the fair share | Disks that became four times slower in a flood kept a p99 of 1.6 s, against 120 ms. In a flood the fair rate is far too high, so nearly everybody was light. |
| Never cut under a thirty-second of the fair share, stall or not | Light first tries in the capped peak's first second fell from 100% to 93%, for the same reason. It now holds only in a stall. |

**What it costs.** Writes that used to be refused now wait. After a stall of 500 ms the longest waits 770 ms, which is within a gateway's usual timeout. If the disks have really become very slow, about half a second more of the load is accepted before that shows. Of the yardstick's 20 environments, 18 moved by under a hundredth, and one gained. In seed 14, whose syncs go from 0.1 to 18 ms, goodput fell by 7%, the p99 from 567 to 507 ms, and light first tries from 82% to 74%.

**What it does not cover.** A leader that is itself paused gives no new credit, so the others refuse once their last credit is used. A pause that long soon brings an election.
