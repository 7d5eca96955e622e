# The target, measured for release 0.7.0

The machines and the terms are those of [the earlier runs](peak-runs-of-0.7.0.md), but **none of the 77 machines had AVX-512.** They were AMD EPYC with AVX2, and their hosts were mostly calm. The bench was the release's own, with its whole last reading. No run broke a promise. Each question was written before its machines were started.

So the rows of the target that assume AVX-512 were tried without it. The last run with it is [of an earlier build](peak-runs-of-0.7.0.md#has-jsons-peak-got-worse-and-what-does-a-power-cut-cost), and gave 1,173,510 a second at 100 ms.

## What must still be mended?

The peak has not run since the last fixes to flow control. A rolling restart, a wiped validator, the archive with eight workers, and forty minutes have never run at the whole rate on this release. Does any of them show a fault while there is time to mend it? One machine can carry only a quarter of the rate, and has neither the links nor the hosts' pauses. It takes nine validators and six load machines, and for the readers two more and a bucket.

The build was `6c9ff3e7`. Three busy machines were replaced after the first run.

| Run, in order | Goodput | p50, p99 | Light first tries | Withheld | Also |
| --- | --- | --- | --- | --- | --- |
| Bundles | 1,346,365 | 75, 250 | 99.0% | 0.1, 1.8 | The lead left the busy host 4 s into the rush. |
| Bundles | 1,443,351 | 103, 279 | 98.5% | 0.2, 0.6 | Late |
| Bundles, and a region and one more pause | 1,577,915 | 113, 270 | 94.7% | 0.2, 0.9 | The gap was 497 ms, and five gave 405,000 to 598,000. |
| Bundles, and a rolling restart | 1,149,998 | 102, 381 | 96.7% | 0.2, 0.7 | The worst second gave 429,000. |
| Bundles for 90 s, with 2 GiB retained, the archive and eight workers | 919,057 | 92, 238 | 97.0% | 0.2, 0.5 | At its end the workers were within 2 s, and the archive 6. |
| Bundles, and a wiped validator | 1,600,618 | 98, 225 | 99.5% | 0.1, 3.2 | It was current only after the rush. |
| JSON | 1,152,509 | 76, 174 | 100% | 0.1, 0.2 | Late |
| JSON on `744a7fa4` | 538,311 | 90, 160 | 98.0% | 0.1, 0.4 | |
| Bundles | 2,116,658 | 110, 291 | 99.2% | 0.1, 2.7 | |

The floor's p99 was 377, 383 and 149 ms. One more run was void, by a mistake in its set-up. None showed a wrong answer. They did show the slow recovery from faults that is described below, and we left flow control alone so late.

## Does the release meet the target?

The first machines all lacked AVX-512, which answered that row. Every other row of the target needs three runs on one build, in turn with `744a7fa4` and the floor. The forty minutes run meanwhile on machines of their own, which costs the same as running them afterwards. Their archive needs twelve small machines for its 240 GB. Fifteen validators need six more, and four more load machines.

The build was `f96a312e`. The release's validators differ from it by three small fixes, to peers' clocks, the archive's cache and Kafka's fetch. Each round had new seeds.

| Run, in order | Goodput | p50, p99 | The worst region | Refusals, tails | Light first tries | Withheld | The floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| JSON | 1,061,069 | 95, 225 | 248 | 137, 1,753 | 98.3% | 0.2, 1.0 | |
| JSON on `744a7fa4` | 474,446 | 96, 184 | 195 | 46, 135 | 95.8% | 0.1, 0.4 | 26, 261 |
| Bundles | 2,319,911 | 95, 188 | 195 | 160, 1,294 | 99.7% | 0.1, 0.9 | |
| JSON | 1,191,057 | 83, 174 | 184 | 121, 401 | 99.7% | 0.2, 0.3 | |
| JSON on `744a7fa4` | 422,475 | 87, 231 | 266 | 143, 516 | 92.1% | 0.1, 1.2 | 27, 301 |
| Bundles | 2,322,691 | 95, 246 | 315 | 205, 9,830 | 98.7% | 0.1, 1.2 | |
| JSON | 1,109,100 | 96, 203 | 233 | 122, 786 | 99.6% | 0.2, 2.8 | |
| JSON on `744a7fa4` | 418,874 | 94, 219 | 254 | 85, 133 | 89.9% | 0.1, 2.1 | 26, 175 |
| Bundles | 2,218,335 | 93, 201 | 217 | 111, 1,655 | 98.9% | 0.1, 0.3 | |

**The rates are met, and 100 ms is not.** Signed JSON is 2.2 to 2.8 times as fast as on 0.6.0, which these processors hold at its signature checks. With AVX-512 [the gain was a fifth](peak-runs-of-0.7.0.md#where-does-the-time-go-now). Refusals and tails wait longer than on 0.6.0, though at over twice its rate.

### Where the time goes

These are the third round's runs.

| | JSON, `744a7fa4` | JSON | Bundles |
| --- | --- | --- | --- |
| The limit: 131 MB/s, over a record's stored bytes | 1,200,000 | 1,280,000 | 2,950,000 |
| The rush's time, over the least that it needed | 2.87 | 1.16 | 1.33 |
| Checking, gathering and packing, mean ms | 27.6, 5.9, 2.4 | 13.3, 4.1, 4.0 | 2.5, 3.2, 5.3 |
| Forwarding, ordering, spreading and syncing | 20.7, 4.4, 26.2, 4.7 | 28.3, 2.9, 19.0, 10.2 | 28.4, 3.0, 23.0, 11.3 |
| The mean wait at the quickest validator, the fifth, the eighth and the last | 64, 94, 105, 140 | 71, 73, 101, 128 | 49, 76, 86, 88 |
| Cores of 8: computing, in the kernel, withheld, idle | 5.2, 1.5, 0.3, 0.9 | 3.8, 2.0, 0.5, 1.6 | 3.8, 2.1, 0.1, 1.9 |
| Idle on the fullest validator | 0.6 | 0.7 | 0.8 |
| The disks, MB/s | 48 | 118 | 112 |

The disks and the cores are both nearly full. Links take about 50 ms of a write's mean wait, where distance explains 23. The floor's median is 26 ms, so our median is over three times the floor's, although our p99 is near its own.

### What is the rate at 100 ms?

Each run offered three steady rates for 10 s each. A cell has the three runs' p99, and after each that of its worst region.

| JSON | 700,000 | 850,000 | 1,000,000 |
| --- | --- | --- | --- |
| p99, ms | 188 (211), 109 (233), 113 (147) | 451 (479), 113 (129), 122 (170) | 141 (164), 128 (135), 188 (207) |

| Bundles | 1,000,000 | 1,400,000 | 1,800,000 |
| --- | --- | --- | --- |
| p99, ms | 88 (94), 81 (90), 130 (193) | 352 (389), 145 (150), 168 (221) | 213 (332), 328 (377), 311 (389) |

So from every region, 100 ms held at 1,000,000 with bundles in two runs of three, and at no rate from 600,000 up with JSON. At 600,000, the worst region's p99 was 111 to 113 ms with JSON, and 77 to 96 with bundles.

### A wrong guess about the tail

The floor's p99 was ten times its median on calm hosts. One validator had sent 0.03% of its segments again, and had counted 110 timeouts. So we guessed at Linux's least timeout of 200 ms, and lowered it to 20 on every machine.

| `tcp_rto_min_us`, in order | JSON: goodput, p99 | The floor's p99 | Bundles |
| --- | --- | --- | --- |
| 20,000 | 1,150,479, 174 | 322 | 2,188,545, 319 |
| 200,000 | 1,168,385, 274 | 345 | 2,480,737, 291, late |
| 20,000 | 1,106,019, 295, late | 257 | 1,574,012, 352, and one host withheld 3.8 cores |

It gained nothing that we can see, so the links do not set it. The cause of the floor's tail is not known.

### Faults

These had JSON, and all were late, with the load's p99 lag at 0.4 to 0.8 s. The load machines also run the edges, and after each fault many writes timed out, which we take for a flood of retries there.

| Fault | Result of each run |
| --- | --- |
| The leader's region and one near validator pause for 8 s | The gap was 365, 440 and 349 ms. From 3 s on, goodput was 26, 30 and 30%. |
| They return | All were current after 4 s, not within 46 s, and after 9 s. Goodput came back to 90% after 8 to 19 s. |
| A rolling restart | The worst second kept 22, 9 and 33%. In two runs the sixth validator took 46 s to be spared, so three restarts came after the rush. |
| One is wiped, with 1 GiB retained | It was current after 90 s, with goodput near 800,000. The tails fell behind, so 51 million records went unchecked. |

**These miss the target by far,** where [a tenth of the rate](figures-of-0.7.0.md#faults-in-a-rush) nearly meets it. Five validators have five ninths of the cores for checks, which explains only half of the fall. We did not trace the rest.

### Fifteen validators

The two further regions were 30 ms from every other one. These ran in turn with JSON, and two of the nine's runs were late.

| Validators | Goodput | p99, ms |
| --- | --- | --- |
| Fifteen | 1,204,867; 1,189,310; 1,171,348 | 246, 207, 252 |
| Nine | 1,180,774; 1,110,143; 1,066,749 | 598, 274, 291 |

### Forty minutes

It took three tries, and none had the archive to its end. The first two were stopped, so they have no verdict.

| Try | Goodput | What happened |
| --- | --- | --- |
| JSON, with 3 GiB retained, the archive and eight workers | 681,000 for six minutes | The archive stayed about 70 s behind, and three workers were overtaken by the trims. Our bucket was set up wrongly, and filled. The validators' disks then filled too, and they refused with `no_space`. |
| The same with bundles | 1,119,000 for six minutes | The archive took half of the rate, and was 231 s behind when we turned it off. Six workers were overtaken. Sealed IDs then filled the disks of 24 GB, since a rush forgets none. We had wrongly expected `--remember-ids 4m` to bound them. |
| Bundles, with 12 GiB retained, eight workers and `--remember-ids 0` | 1,139,656, at a p99 of 270 ms | It ran to its end, with no change of leader. |

The third began at 2,175,000 a second, was at 1,500,000 after twelve minutes, and ended at 582,000. A wallet's outboxes drift apart, and with no IDs remembered those that fell behind the trims got `lookups_busy` and `too_old`. Only a lab can set that, so the fall says little about the product. A flood with no backlog would have been the better load. Its 2,742,424,245 records were all acknowledged, and two readers agreed on them. The third reader missed 510 million to the trims. A validator's memory was 3.3 to 3.5 GiB after four minutes, at most 4.2, and 2.4 to 2.7 at the end.

**Workers do not keep up on these processors.** A small shard has records in nearly every batch, so its validator unpacks the whole log for it, on two cores at most. In the second try six shards passed 400,000 positions a second, and then 20,000 once they were over 512 MiB behind, which is where [a rush rations reads](../internal/validator/spare/spare.go). We take that for the cause, but did not prove it. It is a known issue.
