# Bodies from their origins

**The problem.** At the peak a write waited 99 ms, and [46 of them were spreading](where-the-time-goes.md). An entry crossed three links after the leader, and each entry waits for those before it, so every commit waited for every relay. Bare bytes had a p99 of 117 to 150 ms through such a tree, and 80 to 84 when each origin sent to all.

Now an ingress sends each packed Forward to the followers as well, and the leader sends only the order. Raft and the stored format are unchanged.

## Three forms on nine machines

These ran `peak-json` in turn, once each, with every answer right. The hosts were busy, and not equally so. `1912c835` has the direct form, and the relayed one was the same code with its fall-back forced on. The tree is its parent.

| Form | Cores withheld: the leader, and all nine | p50 and p99 at 600,000 a second, ms | Spreading there, mean ms | Goodput in the rush | Its p50 and p99 |
| --- | --- | --- | --- | --- | --- |
| **Each origin sends to all** | 0.3 and 9.1 | 47, 211 | 16 | 1,055,314 | 113, 348 |
| Through one relay in each region | 3.2 and 15.9 | 108, 320 | 41 | 325,554 | 117, 414 |
| The leader's tree | 1.0 and 14.2 | 71, 291 | 27 | 708,751 | 110, 447 |

The direct form had the calmest hosts, and the relayed one a starved leader, so these runs overstate the gaps. The tails were the starved validators' own gateways: at 600,000 the direct form's p99 was 58 ms at home, 84 in the near region and 307 in the far one.

One idle machine gives equal hosts. `busy-hosts` ran there with disks of 40 MiB/s and 600,000 offered, three times each in turn.

| Build | Spreading in the rush, mean ms | p99, ms | Goodput | p50 at normal load | MiB between regions |
| --- | --- | --- | --- | --- | --- |
| `d3b3fc27`, the tree | 23, 20, 22 | 209, 174, 215 | 184,608; 179,743; 276,265 | 44, 42, 40 | 907; 951; 1,224 |
| `6120e5d2` | 15, 16, 16 | 182, 180, 162 | 199,479; 269,033; 173,426 | 37, 35, 35 | 1,908; 2,367; 1,755 |

So the change by itself takes 6 ms off a write, and leaves goodput to flow control. A short month-end gave 44,372 to 44,574 a second before and 44,516 to 44,645 after, for the same CPU time. Its p99 was 87 to 106 ms before, and 85, 86 and 145 after.

We kept the direct form. The relayed one serves full lines, and origins that take over about a third of the writes.

## Whole entries

We expected nearly all bytes to be unchanged bodies, and on one machine 99% were. On real hosts a tenth to two fifths were not: small Forwards, retries, and the writes of starved validators, which do not spread. That was too much for the leader to send to all, so up to half of the entries went down the tree, and all waited for them. Those now go to one neighbour of the leader's, which sends them to all. That step has not been timed by itself.

The leader knows a body by its bytes, so the sequencer knows nothing of all this. A checksum alone would not do, since two entries of one length would share one about once in some years of the peak.

## Late bodies

| Rule, in the model of `protocol/spread` with every body lost | Median and longest commit, ms |
| --- | --- |
| The leader answers each follower within a budget, and bars the origin for 3 s | 78 and 450 |
| Beyond that budget it sends once for all, bars sooner, and doubles each bar | 15 and 147 |

A follower's bodies and its Forward leave by eight goroutines, so a pause can let only the Forward out. We tried writing them in order from the loop. With three origins stopped for 30% of the time, one machine showed under 15 late bodies in two seconds either way, so we left that out.

## Full lines

`scenarios/capped-lines.yaml` has lines of 20 Mbit/s and disks of 4 MiB/s. The tree used 46% of a line. Each row adds to the last, and is one run on a crowded machine.

| Change | Goodput | What went wrong |
| --- | --- | --- |
| Go back to the tree once a line has a standing queue | 4,797 | Followers asked for entries that were only queued, and the answers took as much as the log. |
| Followers wait out the queue, and even small Forwards go as relayed bodies | 12,449 | Each new trial of the direct way, and each new leader, cost two bad seconds. |
| The wait for a trial goes by the last queue, and followers learn it | 14,453 | The first second of a rush still waited up to 1 s. |

Between faults it commits about 16,000 a second, which fills the disks and is 1.5 times one line, since each line carries only its own region's writes. About 2.4 copies cross. Killing one follower and pausing another left gaps of 66 ms.

**Busy hosts passed for full lines.** On real machines a queue of 25 ms to all three voters of a region was common, and the bodies then went through those very hosts for minutes. Each validator now says how late it is towards its quickest neighbour, and both ends' figures are subtracted. A barely full queue is trusted for only 2 s.

## Thin links

*Replaced: the ramp is gone, and only a very small log goes straight to all. See [the checks](checks-of-0.7.0-spreading.md).*

Under a light load the leader sends straight to all, which is eight copies. In the model that buried a link of twice the log, and a commit took 1,876 ms before the queue had shown. So that rate now ramps up over about three seconds, and stops at the first queue.

A link that narrows at a stroke still costs. In `scenarios/thin-link.yaml` at half scale, the leader's narrowing gave one second with a p99 of 630 ms and a change of leader, where the tree had noticed nothing.

## Overload, faults and size

An earlier build of this idea collapsed in overload. These ran on one machine at `712082c3` or just before, with three regions, disks of 60 MiB/s and payloads of 2,000 bytes, so that Forwards were packed. Each rush lasted 6 or 9 s, and every answer was right.

| Load | Goodput at 2.25 times the capacity | At ten times | p99 at ten times, ms |
| --- | --- | --- | --- |
| By all nine | 26,152; 26,163; 26,362 | 25,564; 26,172; 25,677 | 139, 133, 141 |
| All by one follower | 26,974; 27,116; 27,195 | 26,296; 26,304; 25,294 | 162, 172, 213 |

Pausing an origin, narrowing its link or killing it left gaps of 13 to 46 ms in two runs. In a third, on a host that withheld many cores, they were 76, 87 and 553 ms. The writes that such an origin holds are answered `unknown`, as before. On the capped lines, killing the leader left gaps of 123 to 154 ms.

Fifteen validators in five regions committed 16,142 to 16,486 a second on disks of 40 MiB/s, where nine committed 17,130 to 17,432. That is 94%, in three pairs on a crowded machine. Their p99 was 172 to 311 ms, against 135 to 164. Three earlier runs on the starved host, at 60 MiB/s, gave only 21, 63 and 87%. Fifteen have not run on separate machines.

### Again, with the advice to leave a slow validator

These are two runs each of `644ac515` on a crowded machine, as above but with disks of 20 MiB/s. Every answer was right.

| Load | Goodput at 2.25 times the capacity | At ten times |
| --- | --- | --- |
| By all nine | 8,792; 8,874 | 8,735; 8,818 |
| All by one validator | 9,317; 9,375 | 9,292; 9,352 |
| By fifteen, in five regions | 8,743; 8,758 | |

The disks were the limit throughout, so these say nothing of cores or links at the peak. Pausing an origin, narrowing its link or killing it left gaps of 16 to 115 ms.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Once a line is full, each write enters each other region only once, which makes about 2.4 copies in all. To find that out can delay writes by most of a second as a rush begins. Weir tries the direct way again after at most ten minutes, and uses it whenever the load is light.

Raft's own appends only find where two logs part. After that, a follower may take the leader's entries from any peer (`protocol/spread`).

An ingress sends each packed `Forward` to the followers too, as a **body**. If that becomes an entry unchanged, the leader sends them only its place in the order. It sends every other entry whole. Each sender takes the first way for which it has room (`outlet.go`):

| Way | A body | A whole entry |
| --- | --- | --- |
| Direct | To each follower | To each follower |
| Relayed | Through one follower in each other region | Through a neighbour of the leader's, which sends it to all |
| By the tree | Only to the leader | Through a neighbour, and then one follower in each other region. One that is 9 ms late is passed over. |

A validator sends up to about twice the log, or 4 MB a second if that is more. It sends less once its link or the lines between regions have a standing queue that the hosts' pauses do not explain.

To lose a body costs only time. A follower reports one that is 5 ms late, and gets the entry if a commit waits for it. If many ask, the leader resends it once for all, and bars that origin for some seconds. A follower asks for any other entry once it is 40 ms late. One that is far behind fetches from its nearest peers, and over thin lines one fetches for its region.
