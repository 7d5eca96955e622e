# Measuring at the source

**Problem.** At the peak on busy hosts, release 0.6.0 left a quarter to a half of the disks idle, and refused writes at 7% of capacity. On `busy-hosts` it used 53 to 66% of them. The leader fitted capacity to the delays of commits. Any delay over a minimum passed for a full disk, so the hosts' pauses sank the estimate to the load, which then confirmed it. Any two stalls passed for a throttle. The dips that measured a bare sync went wrong under the same noise.

## Options

"The model" is `test/rush`. The first three rows are from trials before this work, with hosts paused a quarter of the time and ordered senders.

| Option | Steady disks: use, p99 in ms | Verdict |
| --- | --- | --- |
| Release 0.6.0 | 48%, 158 | |
| Count the pulses' jitter as distance, and believe only unbroken stalls | 81%, 184 | Kept, but not enough. With other changes, it gained 12% on real machines and lengthened the waits. |
| A prototype in which voters measure their disks | 85%, 191 | It lost on throttles: 30 to 72% of rationed disks in 6 runs of 30, and 85% of light first tries amid bursts. |
| Steer by the least wait, as CoDel does | | It only traded waits for goodput. A capped disk's least wait stays low while it is full. |
| **The voters' measures, with a throttle measured there too** | 82%, 166 | Chosen. That cell has no relays, and a shorter aim. |

## The design

Each voter keeps one line: a sync takes a bare sync's time, and its bytes at a rate (`consensus/gauge.go`). Small syncs are bare ones for free. Otherwise it spends one every second or two, or at once when its syncs leave the line. A lone slow sync is a pause. Two in a row are a slower disk. Pulses carry the measures, and the leader takes the worst among the best that a commit needs. So a false alarm at one voter changes nothing.

Commits confirm that in two ways. Capacity is at most three times what has committed. And while a queue stands that neither the disks nor the pauses explain, the commit rate is the capacity (`flow/standing.go`). If lowering the rate does not shorten that delay, it is no queue, and is allowed for.

A throttle follows no line, so it has three measures of its own. Stalls that recur for 250 ms widen the gap between syncs. What passes between them is the cap, if a majority says so. And one large sync that is held for long gives a ceiling on the rate, since a sync that a pause has held had only a moment's bytes.

## What each change gave

These are steps in the model, mostly on one seed, so they are not of one build.

| Change | Without it | With it |
| --- | --- | --- |
| A stall is judged against the line, and not the last sync: MiB/s of 6, at 23 syncs a second | 1.2 | 5.8 |
| The ceiling: the median wait as a rush of bursts begins on a throttled disk | 1,032 ms | 249 ms |
| No queue stands during a burst: light first tries there | 85 to 99.9%, by the seed | 97 to 99.96% |
| Large writes do not lengthen the aim beyond what distance leaves: use, and the far region's p99 | 94.6%, 120 ms | 91.4%, 93 ms |
| A queue must outlast a run of pauses, and the pace follows more slowly: use with 15% and 25% paused | 85.2%, 81.9% | 86.0%, 83.0% |
| Capacity follows how the proposed entries pack: the longest wait as bundles give way to random payloads | 748 ms | 407 ms |
| Under a cap, delay that is not at the disks is allowed for: use in a flood on busy hosts | 84% | 92% |

Against the best fixed window at the same p99, in the 20 environments, the worst score stays at 0.94, on syncs of 79 ms, and the next went from 0.96 to 0.97. At any p99 the worst went from 0.77 to 0.78.

The trade is on steady disks between regions, where the shorter aim gives up about three points of use to come under 100 ms.

## On real processes

These ran on an idle 32-core AMD EPYC with the data in memory, on seeds 9100 to 9102. Every answer was right. Cells with several figures are one run each.

| Scenario | Build | Goodput, or the disks' use | p99, ms |
| --- | --- | --- | --- |
| `month-end`, a rush of 15 s with its onset, in turn | `744a7fa4` | 43,891; 44,290; 44,338 | 207, 112, 101 |
| | This | 44,607; 44,612; 44,583 | 102, 100, 102 |
| The same, 40 s | This | 44,751 | 90 |
| `loop-limit`, 10 s | `744a7fa4` | 820,000; 1,351,000; 1,421,000 | 240, 160, 182 |
| | This, with credit for the whole wait | 1,479,000; 1,757,000; 1,835,000 | 174, 156, 148 |
| | **This, with credit for 1.5 aims, and the cut** | 1,228,000; 1,854,000; 1,763,000 | 137, 133, 154 |

The last two rows have all of this release's other work too. The shorter credit took the median wait from about 45 ms to 34, and its other differences are within the spread. Light gateways got only 73 to 88% at the first try in them, against 62 to 92% before.

`busy-hosts` ran with a rush of 12 s, beside the same scenario without its fault. Distance is taken off the target so many times. Cells are the disks' use, the p99 and the far region's p99.

| Times | Without the fault | With it |
| --- | --- | --- |
| 1 | 88.7%, 109, 114 | 82.0%, 176, 193; 81.8%, 191, 207 |
| 1.1 | 89.3%, 103, 108 | |
| 1.2 | 88.6%, 99, 102 | 82.3%, 172, 188 |
| **1.3** | 87.6%, 97, 101; 87.8%, 94, 98 | 81.5%, 168, 178; 80.9%, 164, 174 |

So the aims of 90% under 100 ms, and of 85% at 150 ms, are both missed. The disks are no longer idle, since entries wait 48 to 55 ms at them. A stopped validator's disk does stand still, which is probably most of what is missing.

## One room for bursts and stalls

A stall used to have room for twice its length at full capacity, on top of a burst's. Now it has what the usual load brings meanwhile, and the queue may have the larger of the two. That ended [the timeouts as a rush begins](bugs/pause-as-a-rush-begins-gives-timeouts.md).

## Bundles

Credit, shares and the bound count a record's own bytes, whatever it stores. So a gateway gains no share by bundling, and takes none from the others, and the room that it saves goes to all. Only capacity depends on how the load packs.

## On separate machines

One trace of the peak, on capped disks and hosts that withheld two to four cores, showed two faults. At 40% of capacity, credit was held to what was committing although no commit was slow, so a tenth of the load was refused. That limit now needs a slow commit. And one pause of the leader passed for a slow stage, which now has to outlast a run of pauses too. In that rush the cores were the limit, and not the disks: commits took 10 ms beyond the round trip at half the load, and 55 ms at all of it.

A second trace, on hosts that were less busy, had the disks at 99% of their cap, for 1,242,000 writes a second at a p99 of 258 ms. The real throttle's stalls were mostly too short to count, so the cap was found only after 9 s. It then read 134 MiB/s for 125, and 91% of that left the disks full, with delays of 20 to 50 ms. So the voters' delay now shows a cap too, if their lines have room to spare. And while the disks stay full under a cap, up to 12% more of it is left unused.

## What failed

- **A rule with no state for stalls,** that the queue may hold the usual load times the oldest entry's age, was dropped on paper. A load just over capacity would excuse its own queue.
- **Believing four times what has committed,** and not three, did not end the refusals on rationed syncs, and cost light gateways on throttled disks.
- **Blaming a leader's disk sooner,** at a second over the median, took a hung leader on syncs of 600 ms from 5.7 s to 4.5 in the simulation. But healthy leaders on slow disks handed over 11 times in 24 minutes, against once without it.
- **A fixed limit on the disks' delay** as the sign of a cap took syncs of 42 ms for one, and one environment fell from 0.87 of the best window to 0.54. The limit now grows with a bare sync.
- We guessed that a queue's rate could be read during a burst if even the quickest entry was slow. The commits there come in lumps, and the rate fell by a third just when its room was needed.

## Still weak

- On fast disks that ration syncs, a jump in load is still refused in part in about one run of three.
- A step from no load, in a new leader's first round trip, is refused in part, since no commit has yet earned any room.
- Until a cap is found, writes can gather at the ingresses up to their ceilings, and light gateways are then refused too. On separate machines that took 8 s with bundles.
- Links and cores are still measured only by their queues.
- Where the cores make the pulses late, that counts as the hosts' noise, and lengthens the queue by up to 59 ms.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Every answer in a rush carries a `pace`. That is the **fair rate**, in bytes, times the gateway's weight, divided among its outboxes, and at least one write in 10 s. A refused gateway pauses for `retry_after_ms` and then keeps that pace, as the clients do. One that ignores both gets at most about 1.5 times an obedient gateway's share in a steady rush.

A **light** gateway asks for under half its share. It is rarely refused, except as a rush begins, around a fault, or among hundreds of thousands that share a slow disk. It may save up to 128 writes for a batch.

Gateways that an urgent one has shut out try again about every 5 s, or less often if more of them are waiting than the cluster could serve in that time. `urgent.yaml` shows it.

| You see | It means |
| --- | --- |
| "Over capacity", steady commits, and refusals with `over_share` | This is an ordinary rush. The runbook says what to put off. |
| Many refusals with `over_capacity` | Gateways within their share find no room. If it outlasts a rush's first seconds, look for stalling disks or busy cores. |
| Waits of up to 0.7 s as a rush begins, or at the top of each second | Weir queues a burst, and a capped disk looks fast until its cap is reached. Have gateways spread their timers. |
| Every write is refused for a few seconds. | Payloads have stopped compressing, or a majority of the disks has stalled for over half a second. Writes queue through a shorter stall. |
| A `pace`, although the cluster has room | Gateways fell silent in a rush. The pace waits for their return, for 5 s of light traffic or 50 s of none. |
| Commits fall by up to a quarter. | The cluster is holding back so that validators catch up. `weir status` shows the time left. For 3 s of each minute of a rush it holds nothing back, to measure its capacity. |
| One follower refuses with `catching_up`. | Its link cannot carry the log. Clients go elsewhere, and it returns within 16 s of the link clearing. |
| Even refusals are slow. | The cores are full. Add some. |

A cloud volume stalls whenever it meets its cap. So between regions, the leader measures a cap of about 50 MiB/s or more, and admits about 90% of it with no queue.

Each voter measures its own disk (`consensus/gauge.go`). **Capacity** is that of the slowest disk that a commit needs. It is at most three times what has committed. It falls while a queue stands, or while a rush lengthens the wait outside the disks, unless that does not help. The **aim** is the shortest wait that keeps such disks full, within what distance leaves of the target. Credit is capacity times the round trip, the hosts' usual pauses and the aim. Beyond it the heaviest gateways are refused, and the fair rate then brings the demand down to what fits.

| File | Its part |
| --- | --- |
| `disks.go`, `capacity.go` | They turn the voters' measures into capacity and the aim. |
| `quota.go` | It keeps a rush just under a cloud volume's cap. |
| `standing.go`, `stage.go`, `cores.go` | They find other limits by their waits. |
| `split.go` | It divides the credit among the ingresses. |
| `burst.go` | It keeps a short spike, or one pause of the disks, from passing for overload. |
| `rank.go`, `cut.go`, `judge.go` | A write's *rank* says how much its gateway has written lately. While the queue is long, gates refuse the ranks above the leader's *cut*. |
| `pace.go`, `hints.go` | They advise gateways, so that few need refusing. |
| `slack.go` | It holds the cluster back while a needed voter catches up. |
