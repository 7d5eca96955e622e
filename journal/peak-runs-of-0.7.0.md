# The peak on separate machines, while 0.7.0 was made

Each question was written before its machines were started. All runs use nine validators of 8 cores in three regions, with round trips of 10, 30 and 30 ms and real disks capped at 125 MiB/s, and six load machines. One machine has neither the links, the throttle nor the hosts' pauses.

The hosts were AMD EPYC with AVX-512 IFMA, and nothing was trimmed. Every answer was checked and right. A run is *late* if over 1% of some phase's attempts left their load machine 100 ms late, which only makes its waits look worse. *Withheld* is the cores that the median and the worst validator's host kept back. The floor is `test/floor` at 100 MB/s, as its p50 and p99.

## Which way of spreading?

Origins can send their batches to every voter, or through one relay in each other region. Which has the shorter waits at 600,000 a second and in the rush, beside the tree and the floor of the same hosts?

These had a rush of 22 s, and the flow control of 0.6.0.

| Way | Goodput | p50, p99 | p99 at 600,000 | Withheld | |
| --- | --- | --- | --- | --- | --- |
| To every voter (`3af36ad4`) | 1,055,314 | 113, 348 | 211 | 0.4, 3.5 | |
| Through relays (`3af36ad4`) | 325,554 | 117, 414 | 319 | 1.2, 3.8 | Late, and the leader's host was starved |
| The tree (`e5144e17`) | 708,751 | 110, 446 | 291 | 1.0, 4.6 | Late |

**These runs do not rank the three.** The hosts changed more between runs than the designs differ, and the floor itself was 80 and 1,062 ms. They did show that starved hosts passed for full lines, and that the leader then sent far too much again. Both were mended.

Six more runs were void. In one we stopped the bench before it had checked the log. In the others a load machine missed the start. The bench went on opening connections to its edges past its deadline, and since it stops there, no machine has missed one.

## What is full now, with and without bundles?

With the new flow control, spreading and ingress together, what do both peaks give beside `744a7fa4` and the floor, and what holds the one with bundles back? Does a follower that writes its bodies from its loop have fewer late ones?

We did not try the last, as its patch no longer applied. The rush took 22 s, and the bench's last reading of the log was cut to 3 million records. Rows are in the order of the runs. One more was void, since the bench's parts raced to allow a wallet bundles.

| Peak | Build | Page cache | Goodput | p50, p99 | p99 at 600,000 | Light first tries | Withheld | The floor | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| JSON | `095a20a7` | Empty | 1,242,373 | 101, 258 | 97 | 99.7% | 0.4, 3.6 | 63, 274 | |
| JSON | `744a7fa4` | Empty | 1,098,818 | 108, 252 | 244 | 100% | 0.3, 2.9 | | Late |
| Bundles | `51266bf0` | Empty | 783,264 | 180, 844 | 139 | 81.0% | 0.8, 3.2 | | Late |
| Bundles | `51266bf0` | Full | 1,654,271 | 172, 438 | 108 | 98.5% | 0.8, 2.2 | | |
| JSON | `51266bf0` | Full | 1,119,699 | 74, 197 | 87 | 100% | 0.8, 1.8 | 45, 369 | |
| Bundles | `9b7352b8` | Full | 1,923,912 | 154, 385 | 104 | 98.4% | 0.2, 3.6 | | |
| JSON | `744a7fa4` | Full | 854,193 | 113, 248 | 139 | 100% | 0.8, 2.7 | | |
| JSON | `9b7352b8` | Full | 1,135,729 | 69, 182 | 81 | 100% | 0.6, 2.6 | 29, 271 | |
| Bundles | `712082c3` | Full | 2,245,038 | 130, 356 | 124 | 96.4% | 0.3, 0.8 | | Late |
| Bundles, with AVX-512 off at the validators | `712082c3` | Full | 2,147,881 | 68, 213 | 60 | 98.6% | 0.2, 0.8 | 30, 251 | Late |

- **With a signature on each record, the disks are full.** They wrote 124 to 130 MB/s of their 131.
- **With bundles, the leader's one order of work was full first.** Ordering took 73 to 90 ms, as every Forward waited behind any worker whose core was withheld. With `e49b4d9d` it took 5 to 28, and the disks wrote 117 to 123 MB/s.
- **A rule that moved the lead off a busy host did harm.** It took a leader's own work for a busy host, and once gave the lead to the most starved one, which is the run of 783,264. It was taken out.
- **Tails were 1 to 14 s behind,** against 0.5 and 1.6 with 0.6.0. They share their machines with the load and check every record, and we have not told their cost from the validators'.

### Fresh pages

These machines give free memory back to their hosts, which are slow to supply it again. Touching a GiB took 2.3 to 4.0 s, and 0.8 to 1.0 just after another had been freed. On a new machine every page of the log is such a page, and writing them took 31% of the log's writer's time. A validator that has served for five minutes has a full page cache, and reuses its pages. So we now fill the cache before a run, for every build alike, with `scripts/peak fill-cache`. We have no clean pair that says what that gains: the one above also had different leaders.

## Where does the time go now?

What do both peaks give in three runs each, in turn with `744a7fa4` and the floor, and where does a write wait? And what does the loss of a region and one more validator cost at the whole rate?

The new build was `47691abb`, the page caches were full, and no run was late. The rush and the last reading were as short as before. Rows are in the order of the runs, and each round had new seeds.

| Peak | Build | Goodput | p50, p99 | The worst region's p99 | p99 at 600,000 | Light first tries | Withheld | The floor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| JSON | New | 1,117,492 | 53, 131 | 145 | 77 | 100% | 0.4, 1.2 | 24, 95 |
| JSON | `744a7fa4` | 897,908 | 89, 227 | 248 | 80 | 99.7% | 0.1, 2.2 | |
| Bundles | New | 2,493,669 | 87, 176 | 182 | 60 | 99.9% | 0.1, 0.7 | |
| JSON | New | 1,103,872 | 56, 101 | 117 | 65 | 99.9% | 0.4, 0.9 | 37, 135 |
| JSON | `744a7fa4` | 1,068,446 | 112, 221 | 227 | 82 | 100% | 0.2, 1.3 | |
| Bundles | New | 2,282,923 | 118, 324 | 360 | 141 | 98.1% | 0.3, 3.1 | |
| JSON | New | 1,109,796 | 53, 120 | 143 | 74 | 100% | 0.2, 1.8 | 26, 97 |
| JSON | `744a7fa4` | 903,167 | 97, 266 | 279 | 92 | 100% | 0.4, 0.9 | |
| Bundles | New | 1,836,111 | 114, 487 | 520 | 87 | 96.8% | 0.3, 1.5 | |

[Where the time goes](where-the-time-goes.md#with-the-speed-work-of-070) has their stages. In the last run the lead moved once in the rush, for links that seemed full.

Three things are worse than with `744a7fa4`. At normal load, the JSON runs refused 81 to 332 writes a second, against 10 to 35. Their refusals' p99 in the rush was 74 to 84 ms, against 36 to 75. And their tails' p99 was 1.1 to 1.3 s, against 0.3 to 0.5, though at a higher rate.

One more JSON run had `445b3590`, which sends fewer copies of a small log. It gave 1,088,435 at 52 and 99 ms, and 108 from the far region, where the floor was 29 and 103.

### A region and one more

In a JSON rush on `445b3590`, the leader's region and one near validator were paused for 8 s. Every answer was right, but **the target was missed.** Commits stopped for 1.8 s. From 3 s on, the five that remained committed 740,000 to 970,000 a second, which is 67 to 88% of the usual rate, and one of their hosts withheld 2.7 cores. All nine were current at the end. The run was late, and we made no other.

## What does a shorter queue cost?

Flow control now steers by the wait outside the disks, and a starved validator advises its gateways to leave. What goodput and p99 do two aims for that wait give with bundles, what does the advice do for JSON, and what does denser sealing cost under a short retention? The queue in question forms only at the whole rate, on hosts that withhold cores.

The hosts were busier than before, the load machines' too. The method was the same, and rows are in the order of the runs.

| Peak | Build | Goodput | p50, p99 | Light first tries | Withheld | The floor | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Bundles | `6dbeb83c` | 1,729,589 | 82, 221 | 97.6% | 0.9, 3.9 | | |
| Bundles, with half the aim | `6dbeb83c` | 1,498,487 | 94, 242 | 98.5% | 0.7, 1.1 | 36, 161 | |
| JSON | `6dbeb83c` | 1,054,348 | 104, 260 | 98.8% | 0.4, 2.4 | | |
| Bundles, with 768 MiB retained | `6dbeb83c` | 1,464,195 | 109, 240 | 96.6% | 0.4, 2.4 | | |
| Bundles | `242fc0cd` | 1,552,689 | 107, 299 | 95.7% | 0.7, 3.0 | 26, 72 | |
| JSON | `242fc0cd` | 1,007,289 | 90, 291 | 98.8% | 1.0, 2.2 | | Late |
| Bundles | `0f98b8de` | 2,317,119 | 135, 393 | 94.9% | 0.3, 1.5 | | |
| Bundles | `778cd6d0` | 1,808,579 | 103, 242 | 97.8% | 0.6, 2.9 | 33, 80 | Late |
| JSON | `0f98b8de` | 1,140,674 | 87, 279 | 99.4% | 1.3, 2.7 | | Late |
| JSON | `778cd6d0` | 1,053,630 | 125, 606 | 94.8% | 0.3, 2.8 | | Late, and the leader's host paused |

- **Half the aim cost an eighth of the rate, and shortened nothing.** On such hosts the p99 was 100 to 230 ms even in seconds of a million writes, so the wait is pauses and not queue. The law now gives up less where hosts are noisy.
- **In the one pair with bundles, the law gave up 22% of the rate for 39% of the p99.** The hosts were busier in its run.
- **The first form of the advice piled gateways on the one calm validator of a region,** and on the leader. Both were mended.
- **Nothing shows a gain for JSON.** Its runs were late, and differ by less than their hosts do.

## Does a crowded leader gain by shedding its gateways?

The leader's cores were the fullest in those runs, and half of their work was for its own gateways. It now advises them to leave. What does that gain by itself, in turn with `0f98b8de`? The load comes from nine machines, since six were late on busy hosts.

The build was `d97689b0`, and the lead began on a host that withheld little. The load machines were as starved as the validators, so nine were late too.

| Peak | The leader sheds | Goodput | p50, p99 | Light first tries | Withheld | The floor | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Bundles | No | 1,761,420 | 95, 348 | 95.6% | 0.5, 3.7 | 39, 214 | |
| Bundles, after three hosts were replaced | Yes | 1,967,783 | 98, 373 | 98.0% | 0.5, 3.6 | | Late |
| Bundles | No | 1,493,966 | 103, 344 | 98.2% | 0.8, 3.4 | 45, 185 | Late |
| JSON | Yes | 1,125,745 | 131, 463 | 98.8% | 0.3, 2.8 | | Late |

**The question is not answered.** The one pair favours shedding, but its leader's host withheld 0.1 cores in one run and 0.8 in the other, and the leader that shed still computed for 4.7 cores. Five more runs were void, three of `0f98b8de` among them: the parts that read the log had not finished checking it within the 25 or 35 s that we allowed.

**No run had calm hosts.** Replacing the three worst took three minutes, and others were starved by the next run.

## Has JSON's peak got worse, and what does a power cut cost?

Every JSON run with the law for the wait had longer waits than those of `47691abb`, but also busier hosts. Does the newest build differ from `0f98b8de` in turn? And how long does a power cut to all nine stop the whole rate?

The new build was `ccf9225c`, with six load machines again. Rows are in the order of the runs.

| Peak | Build | Goodput | p50, p99 | The worst region's p99 | Light first tries | Withheld | The floor | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| JSON | New | 1,173,510 | 48, 100 | 111 | 100% | 0.4, 2.0 | | |
| JSON | `0f98b8de` | 1,250,358 | 160, 672 | 754 | 96.0% | 0.9, 2.6 | 37, 120 | Late |
| Bundles | New | 1,894,097 | 96, 258 | 307 | 97.5% | 0.4, 3.8 | | |
| Bundles | `0f98b8de` | 1,332,426 | 133, 606 | 631 | 94.4% | 1.6, 2.7 | | Late |
| JSON | New | 1,110,076 | 103, 598 | 688 | 97.4% | 0.8, 2.7 | | Late |

**JSON's peak has not got worse.** The first run is the best so far, though three of its hosts withheld 0.9 to 2.0 cores, the leader's among them. Two of those and the leader sent little, so their gateways had left. The disks wrote 126 of their 131 MB/s, refusals had a p99 of 24 ms, and tails one of 426. In the two runs that were not late, normal load still had about 170 refusals a second, and 0.1% of light gateways' first tries failed.

The pairs do not rank the builds, since `0f98b8de` had the busier hosts both times. The last run shows how much that matters: it is the first one's build, ten minutes later.

### A power cut

In a JSON rush, power was cut to all nine, and they were started 2 s later as if rebooted. Their page caches were not dropped. Every answer was right. Commits stopped for 4.6 s, which includes those 2. They then ran at 370,000 to 1,010,000 a second for 11 s, and at about a million after that. For five of those seconds almost nothing was refused and the waits were short, so the wallets seem to have been obeying long hints. We did not trace that. The run was late. One before it was void, since `scripts/peak` had not synced the configurations.
