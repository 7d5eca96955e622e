# Catching up over thin lines

**The problem.** In `scenarios/capped-lines.yaml` a line carries two thirds of the log. A region that had been away [never caught up](checks-of-0.7.0-spreading.md#regions-behind-on-full-lines), and one could stay behind from the rush's start. All three of its followers fetched the same entries, from the nearest region only, in requests that took seconds of the line.

Each row adds to the last, and is one run on a crowded machine, with the near region paused for 4 s.

| Change | What was still wrong |
| --- | --- |
| The first by name fetches for its region, and pushes each answer to its neighbours | It used one line, and fell behind. |
| It asks the region that owes it the fewest answers, in smaller requests | Neighbours crossed the lines for whatever it held but had not yet applied. |
| They ask it for those too, and the push is gone | One moment of doubt sent a neighbour's whole window across the lines. |
| A neighbour waits 0.3 s before it gives the fetcher up, and its window stays small | It stuck 2 s behind. There the leader took it back, and the new entries slowed the rest. |
| The leader takes it back only within 1 s | Nothing |

| Three runs each in turn, on an idle machine | `0f98b8de` | With these |
| --- | --- | --- |
| The worst lag 22 s after the return, in records | 256,000 to 289,000, and growing | 1,000 |
| Current after | Never | 3, 13 and 11 s |
| The longest gap as the region was lost, ms | 91, 76, 142 | **1,363, 1,323, 397** |

The gaps came when followers waited for their fetcher even while a commit needed the entry. They now ask the leader for those, as before. Two later runs on a crowded machine had gaps of 96 and 87 ms, and were current in 14 and 19 s.

**It applies only to logs of under 40 MB a second.** Busy hosts can pass for full lines, and a starved fetcher would then hold two good followers back. One peak on separate machines, without this limit and with the long gaps, nearly stopped for 4 s at its onset. We did not prove that this was why.

**The lab was at fault too.** Its lines shrank their sockets' buffers, so Linux dropped packets, and a connection then stalled for seconds on an empty line. That may explain the earlier trial in which nothing committed for 9 s.

## What holds now, and what does not

These are four runs on a crowded machine, and every answer was right.

- A steady rush commits 15,500 a second, which is 1.5 times one line, with 2 copies between regions. A whole run with its faults has 2.5 to 2.6.
- Killing or pausing one validator, even the leader, stopped commits for 41 to 415 ms.
- The rush's first two seconds still have a p99 of nearly a second, and the full rate takes 6 to 8 s. A region falls up to 16,000 records behind meanwhile. Until the lines prove full, late entries are asked for again, and in two runs those copies took about half of a line.

## Links of 0.5 Mbit/s

Nine validators still commit almost nothing on such links, which carry 62 KB a second. An idle leader sends about 770 packets a second, and 50 KB more than a follower does. So pulses, heartbeats and grants alone fill its link. To send fewer would lengthen every timeout that is built on them, and we left that.
