# The flow controller

The yardstick still stands. The capacity line and the dip were replaced by [measuring at the source](measuring-at-the-source.md). The steered fair rate, the pressure and the mends for few gateways were replaced by [refusal by rank](refusal-by-rank.md),
which outdates what is said of them here, above all in "The swing in the fair rate", "A flooder among few gateways" and "Still weak".

## The problem

Release 0.1.0 reached 92% of the one disk that it was tuned on. With 50 ms syncs and no limit on bytes it took 4,424 writes a second, where a fixed window of 8 MB took 90,100.
Its window followed the commit rate, while its fair rate held that rate down so that the window stayed half full. A fixed delay then read as a queue, and the two loops spiralled down. [Its own journal](flow-laws.md) has the details.

## The yardstick

`test/rush` runs the real ingresses, sequencer, sync spacing and client pacer over a model of Raft and the disks. It now draws environments from seeds: syncs of 0.1 to 100 ms, 0.5 to 300 MiB/s or no limit, rationed syncs, stalls,
round trips to 150 ms, 3 to 15 unequal validators, 10 to a million gateways, and a change of machines in mid-run. Gateways' numbers and habits do not change in mid-run. Fast disks get larger records, so that a run stays under 8,000 commits a second.

Each run is scored against the same machines under an ideal fixed window, which every validator sees without delay. Seeds under 1,000 were used for tuning, and the others were not.

**The first score was too kind.** "The best fixed window's goodput at the same p99" is also reached by a controller that keeps a tiny window, and 0.1.0 had a median of 0.99 by it. So each run is also scored against the best window at any wait under the timeout.

| Seeds 1,001 to 1,200: worst, fifth percentile, median | 0.1.0 | This controller |
| --- | --- | --- |
| At the same p99 | 0.002, 0.39, 0.99 | 0.67, 0.86, 1.00 |
| At any p99 | 0.001, 0.11, 0.89 | 0.42, 0.77, 0.97 |

The final controller was judged on the unseen seeds 4,001 to 4,200. At the same p99 it had a worst of 0.55 and a fifth percentile of 0.89, and at any p99 a worst of 0.34.
The aims were 0.75 and 0.90, so both are missed: 189 environments reach 0.90, and 197 reach 0.75. Two builds just before it, each on 200 other unseen seeds, had worsts of 0.79 and 0.73, and fifth percentiles of 0.89 and 0.92. The weakest environments have a few obedient gateways, with long round trips or slow syncs.

## Two ways to find the wait

Under group commit, commit delay = round trip + fixed delay + bytes at the disks ÷ the disks' rate. The hard part is the fixed delay. It cannot be fitted from passing commits: under a steady load the bytes in flight are the rate times the delay, so noise moves both together, and the line goes through the origin.

- **Fit, chosen.** The leader briefly lets only a fifth of the bytes at the disks, and the rest wait at the leader. That *dip* gives a second point on the line, and admission never notices it. The wait follows from the fixed delay.
- **Probe** (`1b87e25`, removed by `03f011d`). While gateways are limited, try a wait 1.5 times longer or shorter, and keep the longer only if the commit rate gains 4.5%.

Both had the same credit and fair rate, as they stood at `17f7df0`. The scores are the worst, the fifth percentile and the median of seeds 1 to 100.

| | Fit | Probe |
| --- | --- | --- |
| At the same p99 | 0.74, 0.90, 1.00 | 0.74, 0.90, 1.00 |
| At any p99 | 0.60, 0.74, 0.98 | 0.69, 0.82, 0.99 |
| Month-end, three kinds of traffic: p99 | all under 100 ms | 98, 111 and 177 ms |
| 25 ms syncs, seconds 4 to 8 of a rush | over 37,000 | 27,600 |

The probe did better on the yardstick than we expected, and is simpler. It lost on the main job: it spends much of a rush trying a wait that breaks the p99, and needs several seconds for each step.

## What each part gave

These are single runs of the model at the step that added the part, so they are not of one build.

| Part | Without it | With it |
| --- | --- | --- |
| Capacity from the line, not from the commit rate | 35 syncs a second: 46,000; 25 ms syncs: 29,300 | 90,100; 39,300 |
| Credit for each ingress's own round trip, from the whole cluster's queue | One follower 150 ms away, while outboxes drain: 17,800 | 43,400 |
| A steep spike earns grace, a ramp does not | 0.59 s worth of writes waited over 90 ms at month-end's onset | 0.27 s |
| Capacity moves only as far as commits and Little's law agree | At a tenfold flood it fell to half the truth | Within 1% of its value before |
| Hints spread while the fair rate is still falling | 3,100 refused twice at the onset | 690 |
| A write over its share is taken while the disks would idle | Worst of 36 environments 0.66 | 0.76 |
| No dip on slow syncs once light load has shown the fixed delay | 0.76 | 0.88 |
| Steps slow down as more of the load follows the rate | On a 0.5 MiB/s disk a flooder got 1.5 shares | 1.15, and 1.4 to 1.5 in the final tuning |

**Bursts, both ways.** With a burst room of 450 ms from the start, a tenfold flood made 0.8 to 1.2 s worth of writes slow, against a budget of 0.4 s for its p99. With none, light gateways' first tries under synchronized timers were 0.67.
So the room starts at 260 ms, and grows to 700 ms for ten minutes once a burst has been seen. The first large burst is refused in part, and a flood's first second has a p99 near 270 ms, where 0.1.0 had about 100.

## What failed, and wrong guesses

- **Sliding the whole credit down to close the burst room** refused light gateways along with the rest. Narrowing *who* may use the room keeps them in.
- **A fair rate steered by demand less capacity** read paused gateways as low demand, and rose thirtyfold with 200 gateways.
- **The first dips ran at the onset,** while the queue was growing, and found fixed delays of 0 and 13 ms for 2. They now wait for a steady queue, and it takes two to raise the wait.
- **One stall of 600 ms cut capacity to a third** for seconds. A lone long gap is now left out.
- **Sync spacing** took a burst's uneven syncs for a throttle. In the model it cut a tenfold flood's goodput from 10,600 to 7,000. It now counts only time that the bytes do not explain.
- **A queue that is graded from its mean up** gave the model good p99s, and refused 1,500 writes a second on real processes. The model agreed only once its messages had a millisecond of jitter.
- **The black-box check found** that on a 0.5 MiB/s disk flooders got 2.1 to 4 times an obedient gateway's share. The rate followed chance in a queue of a hundred writes. Shallower buckets for a long queue did not help. Slower steps and a harder cut brought it to 1.7, which is still above 0.1.0's 1.35.
- **Fault tests found** that a leader with no figures multiplied its guess at capacity by a first sync that had met a busy disk. The burst room is now earned by commits.
- **A dip tolerated an error as large as the fixed delay that it had measured,** so one wrong figure, taken during cold reads, stayed for good and held the wait at 250 ms. A dip may now forget it.
- **In a queue of a hundred writes the fair rate swung between 140 and 380,** because a moment at which every heavy gateway paused read as idleness. Remembering the load for three horizons damped that, but slowed large clusters' recovery, so it applies to small queues only.
- **Closing the burst room also took away light gateways' extra credit,** so on a tiny disk one flooder's onset cost them 4% of their writes. They now keep it.
- **Never raising the fair rate while the queue is long** lifted one weak environment from 0.49 to 0.85, and broke the tests of bursts and restarts. It was dropped.
- The constants were searched by an evolution strategy over a dozen scenarios, and then moved by hand. The search overfitted single seeds, whose scores differ by a third. Several tests of the model pass by only 1 or 2%.

## Disks that slow down at once

`TestTenfoldFloodKeepsTheDiskBusy` failed about one run in three on a busy host. It slows fast disks to 2 MB/s under a flood from 2,000 connections. There were two faults, and each is now a test of the controller alone.

- **The slowdown could be ignored for ever.** A lone long gap between commits was left out as a stall, along with the entries that it held up. The connections could not fill the old window, so commits came in lumps: a gap of 0.3 s passed for a stall, and the gap of 4 s after it for its backlog, over and over. Writes waited for seconds, and nothing was refused. That happened in 31 of 200 seeded cases. A gap is now a stall only if no long gap came soon before it, and none of the 200 fails.
- **Too much got in before the first slow commit.** Capacity on idle fast disks is a guess of up to eight times the load, and the burst room multiplied it. In the controller's own test the longest wait was 7.2 s. While a commit is overdue, credit now falls back to the first guess at capacity, and the longest wait is under 3.5 s. The price is that a stall of over 0.2 s on fast disks refuses writes that it used to queue.

A round trip that jumped to 120 ms was taken for a sync of 40 ms, because its smoothed measure lags by seconds, and waits reached 1.3 s. A dip no longer raises the fixed delay while the round trip is rising, and they stay under 0.45 s.

## The swing in the fair rate

On real processes a month-end's median wait swung between 46 and 77 ms every two seconds. The model showed only a damped swing. Three things fed it, and the table takes them away in turn. Each row is one rush of 14 to 18 s on a quiet 32-core machine, without its first four seconds. The load generator became cheaper after the first row.

| Change | A second's p99, ms | Refused a second |
| --- | --- | --- |
| None | 75 to 110 | 10 to 1,030 |
| The validators write their ID indexes out of step, so a majority never pauses together (on a busy host) | 76 to 109 | 30 to 380 |
| Also, refusals with no standing queue cut the rate a fifth as hard | 84 to 98 | 30 to 200 |
| Also, a queue that is nearly right is mended gently, and demand is followed 1.8 times as fast | 77 to 97 | 20 to 130 |

By calculation the old loop had a damping ratio near 0.17, since it added up the queue's error eight times as fast as it followed demand. Gentler mending without the weaker cut did little: the p99 of a second still reached 119 ms.
In the model, the variants cannot be told apart by the tuning score. Of nine nearby tunings, two passed every test in `test/rush`, and we took one of those. The goodput just after a restart ranges from 39,600 to over 42,400 among them, so that test passes partly by chance.

## A flooder among few gateways

On nine machines capped at 2 MiB/s, the black-box check found a flooder with six times an obedient gateway's commits. The model showed 5.7 times, with seven obedient gateways. There were two causes.

- Each ingress knows only of its own writes in flight, so a flooder overdraws its bucket at all nine. The cap on debt then forgave most of that. Debt of up to four horizons at the fair rate now stands.
- The fair rate stayed at three times an even share. Obedient gateways found no credit and paused, their demand vanished from the reports, and the load looked right. The flooder lived on the pauses. Where one share is over 9.5% of capacity, each refusal now counts as that much demand for two horizons.

| Change | The flooder's shares on four modelled disks, least first |
| --- | --- |
| Only the debt stands | 1.1, 1.6, 3.9, 5.7 |
| Only the pauses count, from a tenth of capacity | 1.3, 1.4, 2.0, 2.7 |
| Both, from an eighth of capacity, which left up to 2.1 on the real machines | 1.1, 1.3, 1.4, 1.6 |
| Both, from 6% | 1.1, 1.2, 1.3, 1.4 |
| Both, from 9.5%, which we kept | 1.1, 1.3, 1.4, 1.8 |

**It costs goodput where there are few heavy gateways,** because it pushes the fair rate down for as long as any write finds no credit, whether or not anybody floods. In the model, one obedient gateway alone fell from 96% of a steady disk to 84%.
These are eight heavy gateways on the same nine machines, in several windows of each build, but not in alternating runs:

| Counted from | The flooder's shares | Heavy gateways' commits a second, median |
| --- | --- | --- |
| Never | 1.4 to 6.6 | 4,800 |
| An eighth of capacity | 1.2 to 2.1 | 4,380 |
| 9.5% | 1.3 to 1.7 | 3,420 |
| 6% | 1.2 to 1.5 | 3,500 |

We chose the promise of fair shares over the goodput. The next step is for ingresses to report what they refuse as over its share, so that pauses count only while somebody ignores hints. Counting them less while the queue is short let the flooder back up to 3.5 shares.
A harder cut for each refusal left 3.6 shares or more, and counting a full bucket's writes in flight nine times changed nothing. Letting debt stand for as long as it would have taken at the rate of its time starved heavy gateways at a rush's onset.

## The model against real processes

Ten unseen environments ran on 8-core machines, twice each, at `62ae2f2`. Real goodput was a median 5% lower than the model's: within 8% in seven, and 18%, 22% and 44% lower in three. The real p99 was a median 1.2 times the model's, and over twice it in three.
The model has no ID index, checkpoints or handovers, and no limit on CPU.

## Still weak

- There are 81 constants, where 0.1.0 had 33 and some unnamed. The window is now a model, but the fair rate and the pressure are still tuned feedback.
- Long reads by upkeep look like slow syncs, and lengthen the wait until the next dip.
- A dip lifts the p99 of its second to about 160 ms on the reference disk. That is 0.3% of the writes at one dip in 50 s, so it sets a rush's p99.9. With dips forced every 4 s, at 0.3 of month-end, their 14 seconds had a p99.9 of 137 to 184 ms, and the others about 84. Runs without that timer misled: a stall of the host causes both a dip and long waits.
- If the sync time and the byte rate change together and capacity stays alike, that goes unnoticed until the next dip.
