# A tree of regions

Replaced as the usual way by [bodies from their origins](bodies-from-their-origins.md). The tree remains for what has no room to go a shorter way.

**The problem.** The leader sent every copy of the log itself below 128 MiB/s, and above that [relayed](spreading-the-bytes.md) with no regard to regions. Six copies crossed between them. [At the peak](peak-on-separate-machines.md) the log is 121 MB/s, a machine sends 360 at most, and a connection carries 80 at 30 ms.

Now the leader sends each entry once, to a follower of its region. That one passes it to its neighbour, and to a follower of the near region, which does the same for its own region and the far one. Followers take turns, since no one connection could carry the log. With no writes forwarded, 2.15 and 2.17 copies crossed to two regions (`scripts/region-loss`), TLS and pulses included.

## Other trees

A commit waits for three hops, and for every relay. We compared trees in the model of `protocol/spread`, where followers stall for 12% of the time, 6 ms at once.

| Tree | p50 and p99 of commits, ms | Copies from the leader | Copies between regions |
| --- | --- | --- | --- |
| The leader sends to all, on an endless link | 13, 23 | 8 | 6 |
| It sends to its own region and to the near one | 16, 33 | 2.04 | 2.06 |
| **It sends once** | 19, 38 | 1.06 | 2.07 |
| The same, and a relay is passed over after 3 ms and not 10 | 19, 36 | 1.20 | 2.20 |

Two copies would take two thirds of a real leader's link. The next section shows what that costs.

## Blame loaded the leader

On separate machines, commits took 35 ms below the disks' limit, against 15 when idle. The sockets showed why. The leader had sent 1.9 copies, its round trip to its own neighbours was 10 to 15 ms, and 3 MB waited for each of them.

A relay is blamed when a follower has to ask for an entry, and the leader takes its place. A second failure within 5 s made the blame last 16 s, and then a minute. On virtual machines every relay stalls that often, so all were blamed for good. Once the model had stalls of links and disks too, and links of 2.5 copies, it did the same.

We first let blame grow only if a relay fails at its very next turns. In the model the leader's copies fell from 2.0 to 1.4, and the p99 from 212 ms to 97. On separate machines it then sent 140 MB/s in one run, where it had sent 236. In two more it sent 210 and 227, since one of its neighbours was still shut out for 22 s at a time. The other also served a tail, and was full at 310 MB/s.

So the model got tails too. Each row adds to the last.

| Change | Copies from the leader | Median p99 of three seeds, ms | Of nine |
| --- | --- | --- | --- |
| None | 1.98 | 264 | 199 |
| Blame grows fivefold, and not 32-fold | 1.85 | 204 | |
| The near region feeds the far one | 1.46 | 149 | |
| A sender of 1.5 copies leaves the next to another | 1.39 | 116 | 123 |
| The leader uses its neighbours even while both are late | 1.36 | | 95 |

The last row was our first guess at the cause, and by itself it gained nothing. Nor did the third without tails. In that much noise, 2.2 copies cross between regions. On separate machines the leader then sent 154 MB/s, and no follower over 225.

A relay that only the leader could hear passed each trial, since its neighbours went round it. So a path that stays broken counts against both of its ends.
