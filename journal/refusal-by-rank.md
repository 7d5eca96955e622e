# Refusal by rank

## The problem

In 0.2.0 one steered number, the fair rate, decided who was refused and also how fast obedient gateways sent. A refusal pauses a whole gateway and so hides its demand, and the leader steered by guesses. Too high a rate fed flooders, and too low a rate idled the disks.
One gateway alone got 26,600 writes a second from disks that take 44,000. Each mend added a case, and there were 81 constants. A lull in a rush also lifted the rate, so the gateways that returned were queued and not refused.

"The model" below is `test/rush`, in simulated time. "Capped" is nine separate 4-core virtual machines whose disks were held to 11 MiB/s from outside.

## Options

| Option | Result |
| --- | --- |
| Solve for the share, from attempts and the reported outboxes | In the model, 42,000 to 44,000 for one heavy gateway, but 36,500 in bursts. Without reports its p99 was 235 ms. |
| A fair queue at the leader | In the model, 4,500 for 8,100 with eight gateways, and refusals up to 0.7 s late. The backlog is in paused gateways, so no queue of ours can keep the disks busy. |
| **Refuse by rank** | Chosen. Its prototype gave 44,200 for one gateway on real processes. |

A write's *rank* is the logarithm of what its gateway has written lately. Every 10 ms the leader sums the demand by rank, and finds the *cut* below which it fits. The cut has no memory and no gain, so it is right at the first step. The fair rate remains as advice, steered by one plain loop.

The capacity line and the dip of [the flow controller](flow-controller.md) stayed.

## Lulls and stalls

Gateways fall silent when their proxies fail or their writes time out, and come back with more waiting than before. When demand falls under a quarter of the rush's, the leader now keeps the fair rate: for 5 s of light traffic, or 50 s of none.
It goes by demand alone. Reports of outboxes were the first idea, but they ride on writes that commit, and some gateways send none. While a commit is overdue, the rate is not steered at all.

With every proxy killed for 4 s, twice in each of three runs on one host, and no reports, no write timed out after a return. Goodput was 45,000 to 46,200 in the second second, against 45,100 before. Its lowest after that was 42,300, or 94%.

A stall of every disk for 2 s first seemed unmended on separate machines, with up to 685 timeouts a second. Later runs did not repeat that: their only timeouts were of writes that were in flight as the disks stopped.
On 2-core machines goodput did stay at 70 to 90% for ten seconds. There the virtual network took about half the cores, and the steady p99 was over 200 ms with no stall at all. With 4 cores, 0.2.0 also recovered in its one run, so those runs do not show what the change gains.

## What each later mend gave

| Fault | Cause and mend | Before | After |
| --- | --- | --- | --- |
| A disk becomes four times faster (model, the next 2 s, five seeds) | Gateways at one write in three seconds learn of a pace late, and the loop waited for them unless demand was under half of capacity. But capacity errs low on idle disks. It now goes by the queue. | 15,600 to 17,700 in four seeds, and 33,400 in one | 32,100 to 33,100 |
| Records of 256 KiB (model) | Two of them were a long queue. One write no longer counts as a queue. | 9.9 MiB/s | 10.35 |
| A flooder among seven obedient gateways (capped) | Buckets were one commit deep, and a commit is charged in one lump. They are now two. | 1.77 shares | 1.53 and 1.69 |
| The same | With spaced syncs the queue swings about its mean. Each peak cut and paused the obedient gateways, so the pace settled at nearly twice their share, and the flooder took it. The cut now applies half a gap later. | 1.61 and 1.77 | 1.28 and 1.37 |
| A flooder at a pace of 3 a second (unit test) | Idle disks took its writes up to the most debt, at nine ingresses at once, and the excess was forgiven. They now stop short of it. | 7.95 shares | 1.38 |
| 23 syncs a second (model, six seeds) | A write took longer than the usual wait at any load, so capacity fell to a third. The wait now has a floor of four fixed delays. | 7,600 in one seed | 25,200 in all six |

The half gap has a price. Month-end's p99 on capped disks rose from 106 to 116 ms, while its refusals fell from about 1,400 to 490 a second. A whole gap gave 1.11 and 1.16 shares, but a p99 of 141 ms.

The floor of four fixed delays also lengthened the wait under a cap on bytes, which is the commoner disk. So three quarters of the gap are taken off it, and one seed in six collapses again, to 6,700. A floor of 2.5 (`63adc30`) or 3 left it to chance. `TestRationedSyncsAreNotTakenForAQueue` runs a seed that recovers.

## What gained little or nothing

- **Cutting a gateway sooner once its bucket is half full.** In the model a flooder fell from 1.13 to 1.29 shares to 1.01 to 1.10, and on capped disks not at all. It stayed. The model had shown 1.2 shares where real machines gave 1.8.
- **Taking capacity to be at most four times the present rate,** not eight. At normal load on capped disks, that nearly halved the window. But a rush's first 3 s kept their p99 of 360 to 400 ms. The likely cause is that a throttle passes the first 100 ms at full speed, and then nothing commits that could correct the estimate.
- **A burst is now three times capacity,** not 2.5. Month-end's onset was 2.45 times the estimate in the model. On one host its p99 was 100 ms against 103, which is within the noise.

## On capped disks

These ran `5992e40` with synthetic signatures over gRPC. Each figure is the median of three runs, with the worst in brackets. The onset is the first 3 s of the rush, or the 5 s in which the last gateway's outbox fills. The other columns count the 12 to 15 s after it.
The runs were made on two sets of machines, with five load machines in one and three in the other.

| Load | Goodput | p99, ms | p99 of the onset, ms | Light first tries |
| --- | --- | --- | --- | --- |
| Month-end | 47,337 (47,301) | 118 (123) | 389 (401) | 0.9996 (0.9996) |
| One gateway left | 47,537 (47,328) | 115 (118) | 385 (426) | 1.0000 (1.0000) |
| One gateway alone | 48,288 (48,267) | 133 (135) | 307 (381) | |
| Three gateways | 48,104 (48,080) | 123 (131) | 291 (328) | |
| Eight | 48,066 (47,999) | 114 (118) | 307 (315) | |
| 200 | 47,926 (47,861) | 108 (109) | 397 (401) | |
| Seven, and a flooder | 48,069 (47,999) | 129 (129) | 410 (426) | |
| Month-end at 6 MiB/s and 500 IOPS | 25,425 (25,416) | 108 (113) | 573 (737) | 0.9881 (0.9833) |
| Month-end on unequal disks | 47,249 (45,224) | 133 (307) | 410 (410) | 0.9969 (0.9590) |
| Month-end over three sites, 40 to 70 ms apart | 47,302 (47,261) | 299 (303) | 647 (705) | 0.9987 (0.9981) |

The flooder got 1.25 (1.26) shares. In one run with eight gateways, 159 writes timed out in one second, for a cause that was not traced. It did not recur in 4 million writes on one host, and a reading of the gRPC front end found no wait that the stream's next request would not end. A short stall of a machine looks the same, though. Pausing the load generator for 0.55 to 0.85 s gave 38 to 82 timeouts, because it gives up a request that is half a timeout late. Pausing a validator for 0.96 s gave 161.

The unequal disks were three at 11 MiB/s and two each at 6, 8 and 22. One of their three runs missed the aim of 0.98 for light first tries: its fair rate swung up to fourfold from second to second, all through the rush. The leader had an 11 MiB/s disk in all three, and the cause was not traced.

Normal load before the rush was 25,000 writes a second, but 15,000 on unequal disks and in two of the runs at 6 MiB/s. In the third, 25,000 already filled the disks, and its onset had a p99 of only 145 ms.

Three stalls of every disk for 2 s were measured behind nginx or HAProxy, the latter with no reports of outboxes. Goodput in the second second after each was 50,000 or more, and never under 96% of the rush's from then on. No write timed out after a return. The generator was late at those runs' onsets, so the bench called them not valid for speed.
Five more runs were stopped during their last check of the log, and are not counted.

## Against 0.2.0, in the model

| Case | 0.2.0 | Now |
| --- | --- | --- |
| Month-end: goodput and p99, ms | 44,700 and 87 | 44,300 and 76 |
| Bursts in a rush: goodput, refusals a second, light first tries | **45,000**, 10,000 and 0.988 | 43,300, 2,000 and 0.9995 |
| Records of 256 KiB: MiB/s | **10.45** | 10.35 |
| Tenfold flood: goodput and p99, ms | 11,200, and 84 or 103 | 11,400, and 85 or 89 |
| The 2 s after a disk quadruples | **36,800** | 32,200 |
| Light first tries at 6 MiB/s and 150 syncs a second | 0.967 | 0.991 |
| Seeds 5,001 to 5,200 at the same p99: worst, fifth percentile, how many reach 0.9 | 0.29, 0.85, 182 | 0.54, 0.89, 187 |
| The same at any p99: worst, fifth percentile, median | 0.28, 0.74, **0.965** | 0.48, 0.74, 0.959 |

The other rows are two to five seeds. Seeds 1,000 to 1,199 showed the fault with rationed syncs, so they no longer count as unseen.

Between bursts the disks idle for about a third of each second, which 0.2.0 filled by refusing five times as many writes. After a disk quadruples, the new pace takes about a third of a second longer to arrive. Neither lasts as long as the last hour of a month-end, when one gateway is left.

## A steady pace near capacity

The JSON month-end only just fits the disks, and had a p99 of 332 ms. A trace of the leader on capped machines showed a cycle. A hiccup lengthened the queue, and the cut paused the heavy gateways for half a second. Their demand was then missing, so the pace rose, to between 30,000 and 280,000 writes a second.
They came back with their whole outboxes, at up to four times capacity, and were cut again. Such returns also passed for bursts, which earned the longer queue for ten minutes, and they made the load generator late.

The quiet model showed little of this. It took commits that stop for about 25 ms, three times a second, as in `near_test.go`. The figures below are from the model, on throttled disks unless they say otherwise, and each is one seed unless it gives a number.

| Mend | Measure | Before | After |
| --- | --- | --- | --- |
| The pace stays within twice what the heaviest gateways write | A backlog at 96% of capacity: p99, and peak attempts a second | 210 ms, 83,000 | 108 ms, 53,000 |
| A cut pauses a gateway for one horizon at most | The same, by itself: goodput and p99 | 44,200, 210 ms | 45,200, 108 ms |
| A queue that crept up starts the pace from the load alone | 102% of capacity, with the two above | 43,900, 317 ms | 46,000, 122 ms |
| A queue that is too long on average is overload | A load that swings between 92% and 107% of the reference disk: p99 | 117 ms | 88 ms |
| No lull while the pace holds gateways back | Hints ignored across 80 ms: p99, four seeds | 439 to 450 ms | 231 to 237 ms |
| The leader sees the rank of what idle disks take beyond a share | A flooder on a tiny disk: the worst light first tries of 32 seeds | 0.981 | 0.991 |
| The hold counts those bytes too | Flooders and stalls on a tiny disk: the same, of 64 seeds | 0.9955 | 0.9996 |
| Between bursts, only a very slow commit lowers capacity | Goodput in a rush of bursts, four seeds | 36,700 to 37,500 | 43,600 to 44,700 |

Neither of the first two was enough at 102% of capacity, where the p99 was 258 and 277 ms with one of them alone. The first caused a fault of its own. A flooder that is always in debt was no demand, so the pace seemed unused, and the lull that followed released the flood. The fifth to seventh rows mend that and an older lull like it.
The last row mends a loss that came with counting the gap between syncs apart from the fixed delay. Goodput had been 44,200 to 45,700 before that.

The burst's own laws did not change. With the pace mended, no capped run earned the longer queue, in the four traces that were checked.

### On capped machines

These are single runs with Ed25519 and single HTTP writes, from eight load machines. Each offered 90,000 JSON transfers a second for 50 s, then 125,000 for 6 s, and then 90,000 for 40 s while that backlog drained. "Mended" is the first three rows above, or an early form of them; the last run of each leader also had the fourth, and one of those an early form of the fifth.

| The leader's machine | Build | Rush: goodput and p99, ms | Draining | Valid |
| --- | --- | --- | --- | --- |
| Slow, with 0.2 to 0.3 cores stolen by its host | Before | 85,507 and 348 | 86,784 and 336 | No |
| | Mended | 89,808 and 158 | 85,699 and 219 | Yes |
| | Mended | 86,743 and 240 | 86,015 and 207 | Yes |
| Quicker, with up to 0.15 stolen | Mended | 89,871 and 126 | 93,886 and 129 | Yes |
| | Mended | 89,898 and 135 | 94,300 and 315 | No |
| | Mended | 90,011 and 139 | 94,049 and 213 | No |

The slow leader ran out of cores before the disks were full. The earlier build's run with the quicker leader was stopped during its check of the log. The one part that had reported had a p99 of 139 ms in the rush and 205 ms while draining, so much of the gap between the first row and the fourth is the machine.

In the last two runs, seven load machines saw 139 to 158 ms while draining. The eighth held the heaviest gateway, which drained the last of the backlog alone, and one of the generator's shards could not sign so fast. That gateway is now spread over the shards, and a split run has more of them. This was not tried on separate machines.

With random payloads, and each validator pinned to two of its four cores, goodput was 47,170 at a p99 of 125 ms. The tunnels and the kernel were free to use the other two.

### Seeds 5,001 to 5,200

| Build | At the same p99: worst, fifth percentile, how many reach 0.9 | At any p99: worst, fifth percentile, median | Mean light first tries |
| --- | --- | --- | --- |
| Before | 0.54, 0.89, 187 | 0.48, 0.74, 0.959 | 0.967 |
| With the first three mends | 0.53, 0.89, 187 | 0.48, 0.74, 0.959 | 0.968 |
| With all, and the changes to gathering and to the fixed delay | 0.62, 0.86, 186 | 0.57, 0.74, 0.959 | 0.966 |

No build reaches the test's aims of 0.75 and 0.9 on these seeds. Seed 5,091 fell from 0.97 to 0.57 at any p99, between the second row and the fourth mend, for a cause that was not traced.

### Tried and dropped

- **Steering by the queue's recent peak,** or counting refused bytes as demand for half a second, each mended one load and made another worse.
- **Starting every rush from the load alone** doubled the onset's refusals on throttled disks, whose capacity is too high at first.
- **Less room for bursts in a rush** trades goodput for the median wait. On the reference disk, 42,700 at 287 ms became 41,800 at 191 ms, or 41,100 at 138 ms, with three to four times the refusals.

## Still weak

- `constants.go` has 62 numbers for steering, two defaults, and ten limits for catch-up and congestion that were in `node`. The aim was 55. None is a case for few gateways.
- A dip is made only when capacity has changed, or every 50 s. A disk whose syncs become slower while its commit rate stays the same keeps too short a wait until then.
- The onset on a throttled disk, and one run in three on unequal disks, as above.
- At a pace of 3 a second on separate machines, flooders got 1.1 to 1.2 shares in a steady rush, but 2.2 to 4.6 just after faults. That was at most 12 writes a second.
- After a lull of 4 s, light first tries are about 0.55 in the model for some seconds, though only 500 writes a second are refused. Light gateways have outboxes too by then, and a new write waits behind them.
- A step up in load on throttled disks still has a p99 of 130 to 330 ms for its first seconds.
