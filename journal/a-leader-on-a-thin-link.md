# A leader on a thin link

**Problem.** With three of nine validators capped at 0.5 Mbit/s, each of the three led in turn, and almost nothing committed though six healthy voters were connected.
There were two faults. Nothing removed a thin leader unless its heartbeats happened to be late. And the next was chosen by log and then by name, which says nothing of links.

## Removing it

| Option | Verdict |
| --- | --- |
| The leader hands over | Raft first sends the successor all that is queued, over the thin link. By calculation that takes 6 to 30 s. Not built. |
| The leader tells a successor to campaign at once | Its word crosses the thin link too. Not built. |
| A follower ignores a leader that lags | It cannot tell which end is thin, so a thin follower would cut itself off. Not built. |
| **A majority of followers say that it lags, and then ignore it** | Chosen. It needs nothing from the leader, and the usual election follows. |

The measure is the round trip on the bulk lane, as for [a thin follower](one-slow-validator.md#a-thin-link). Its limit is 1.5 timeouts, so that no pause which the timeout allows can reach it.
A leader whose link only lowers the rate stays, because flow control keeps its queue short. That was [a bug](bugs/slow-leader-keeps-the-lead.md).

If every link is thin, each leader lags, and the followers' idle links look well. So a voter shuns only as many leaders in a row as make a majority, and then one in 30 s.

## Choosing the next

An idle link shows nothing of its width, so remembering who has lagged would still give each thin validator one turn. Instead a candidate's first pre-votes go on the bulk lane with 4 KiB of ballast each. On a thin link they arrive after those of the next voter in turn.
By calculation that tells apart only links under about 6 Mbit/s. A wider one that is still too thin can win, and is then shunned.

The first try sent 12 KiB, at most once in 10 s. A thin candidate that had campaigned in the fault before then won without ballast, and 2 of 16 faults stopped commits for 2 s.

## Two older faults, which stopped all-thin clusters after an election

- **A large message passed for a dead link.** A lane counted as silent until a whole message had come. A catch-up message of 1 MiB takes longer than the limit of 1.2 s on any link under 7 Mbit/s, so the link was made anew for ever. The transport now reports bytes that are arriving.
- **Probes piled up.** Raft sends a probe again, with its entries, at each heartbeat until it is answered. One that took 4 s to cross had 100 copies behind it. The copies now go empty.

## Measured

These ran the black-box check's cluster and load on one busy host, once each, with only its fault "thin links". It was played 16 times, on the leader and up to three others.

| Build | Time until commits resumed, median | Worst |
| --- | --- | --- |
| Before | 0.8 s | Not within the fault's 3 s |
| After | 0.6 s | 1.0 s |

The whole check then passed with seed 821, which had found the fault, and so did 2,000 seeds of the simulation, which now has thin links among its faults.

With all nine capped for 10 s, these are the commits after the first second, in two faults each (four at 0.5 Mbit/s). At the lowest cap the pulses alone nearly fill a leader's link.

| Cap, Mbit/s | Before | After |
| --- | --- | --- |
| 6 | 1,898 and 1,838 | 1,815 and 1,763 |
| 2 | 315 and 178 | 209 and 238 |
| 0.5 | 15 to 26 | 1 to 14 |

## Two tests that depended on timing

Any change to an election moves the simulation's later draws, and two scripts then failed. On the code before, they failed for 22 and 1 of 40 seeds.

- `TestAVoterIsServedAfterItsWriteBecameTooOld` reached its case in only half of its seeds, for a cause that was not found. It relied on restarts to make the index forget, and for a while repeated the round until they did. It now keeps the voter cut off until a later write of the same gateway is called too old, which puts a limit in the log. That reached the case in 300 seeds of 300, and the test still fails if the probe keeps its ID. The majority still restarts before the cut heals, which passed 60 seeds of 60.
- `TestTheScrubLeavesASlowDiskToTheWrites` made the disk ten times slower in the instant of its last large write, so the scrub's lead over that write could land on the slow disk. It now waits half a second first. It keeps its limit, and still fails without the scrub's ceiling.

That pause hid a fault. [A later entry](bugs/scrub-holds-a-slow-disk.md) tells how it was mended, and the pause removed.
