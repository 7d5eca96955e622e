# The peak on separate machines

## What can the network carry?

**Question.** With JSON at a million a second, a leader that takes unpacked forwards receives 336 MB/s, and sends 121 MB/s for each copy of the log. Can an 8-core machine do that across three regions, at what delay, and with how many cores? Loopback cannot say, and the answer decides whether the ingress packs.

Six machines, two in each region, are the fewest that give one of them peers both near and far.

Each step sent frames of 128 KiB over plain TCP for 6 s, once. The machines are virtual, and their traffic passes through tunnels that use their cores.

| Traffic | MB/s | p99 of a frame's round trip, ms | Cores in the kernel and tunnels |
| --- | --- | --- | --- |
| Five send to one, unpaced | 526 in | 58 to 296 | 2.0 |
| One sends to one in each region, unpaced | 363 out: 153 at home, 132 at 10 ms, 78 at 30 ms | 35 to 106 | 1.1 |
| Five send 336 to one | 333 in | 44 to 112 | 1.7 |
| All to all, 200 each way | 200 | On 25 of 30 links, the round trip and at most 13 more | 1.5 to 1.7 |
| All to all, 330 each way | 264 to 321 | 47 to 385 | 2.0 to 2.2 |

The hosts withheld another 0.1 to 2.1 cores of the busy machines. So the ingress must pack, the leader cannot send a copy to each region, and no one connection to a far region can carry the log. A tail that is not packed, at about 310 MB/s, fits no connection.

## Which stage is full at the whole peak?

**Question.** Nine validators and their load need over 50 cores at the whole peak, so one machine runs only a quarter of it. At that rate no serial stage and no link is near its limit. Which is full first at the whole rate? It takes nine validators and six load machines, with a profile of each validator.

At `dae8463a`, with a bound of 400,000, rushes of 30 s, and real disks capped at 125 MiB/s, one run each:

| Scenario | Goodput | p50 and p99, ms | Refusal p99, ms | The leader's cores, and MB/s in and out |
| --- | --- | --- | --- | --- |
| `peak-flood` | 887,598 | 135 and 365 | 73 | 4.0, 207 and 314 |
| `peak` | 420,194 | 121 and 565 | 582 | 2.6, 123 and 291 |

A run of `peak-json` was not valid, and one of its parts was stopped before it had checked the log.

No cores were full. The leader sent nearly all that its machine can, since it served the load machines' tails beside its copy of the log, while some followers sent under 100 MB/s. Commits took 60 to 100 ms where most syncs took 3 to 10. Tails got at most 110 MB/s each, and fell 14 s behind. In each run some validator lost about two cores to its host.

## Where do writes wait, once tails are off the leader?

**Question.** Commits took 60 to 100 ms with idle cores, and loopback does not show that. Was it the leader's full link, or is it the relays' hops on a real network? The validators now time each stage. It takes the same fifteen machines, since the waits appear only at the whole rate.

At `18fe15b9`, `peak-flood` gave 595,556 a second, at a p50 of 87 and a p99 of 209 ms. No core or link was full. Committing took 36 ms at the median, against 12 to 16 at normal load. The sockets showed why: the kernel's BBR paced the leader's two relays at 81 and 167 MB/s, and their round trips were 5 to 20 ms where the least was 1. Credit took those waits for a slow disk, and backed off.

## Does the peak hold without BBR's pacing?

**Question.** Links now use Cubic. Pacing, loss and a host's pauses exist only between machines. With the pacing gone, what do the three scenarios give, and what is full?

At `2d997388`, on another set of machines, with one run each:

| Scenario | Goodput | Of the disk | p50 and p99, ms |
| --- | --- | --- | --- |
| `peak-flood`, not valid as the generator ran late at the onset | 1,174,216 | 92% | 87 and 340 |
| `peak-json` | 1,072,541 | 86% | 75 and 160 |
| `peak` | 539,738 | 99% | 97 and 209 |

The disks were now the limit. At their cap they stall, and committing took 60 to 110 ms there, against 35 below it. In all three runs the readers stopped with a gap: a tail that was shared between two validators skipped a batch after an entry with no records. `adfc81bb` mended that.

## Does a rate just under the disks' cap bring the p99 down?

**Question.** The leader now admits a little less than a capped disk can take. The lab's model of a cap is our own guess. Does it hold on real throttled disks, and which length of queue and shape of tree are best on real links?

At `859bdfe3`, with one run each, and no promise broken:

| Scenario | Goodput | p50 and p99, ms | Tails' p99, ms |
| --- | --- | --- | --- |
| `peak-flood`, while profiled | 1,023,025 | 68 and 172 | 639 |
| `peak-json` | 1,091,727 | 57 and 135 | 184 |
| `peak` | 461,640 | 54 and 133 | 184 |

Most seconds had a p99 under 100 ms. The rest were the onset's queue, which lasted four seconds, and spells in which a host withheld one to five of the leader's cores. One of the leader's two neighbours was often shut out of the tree for 20 s, so that the other sent 310 MB/s.

A pause of the leader's region for 8 s left a gap of 438 ms. It was current 37 s after its return, but goodput sank to 140,000 on the way. A run with other queues and trees was lost to a mistake in its set-up.

## Do the mended tree and catch-up hold?

**Question.** Relays are now forgiven sooner, the cap survives a change of leader, and a far voter's distance no longer passes for a queue. Each fault showed only on real links and disks. Are they gone there?

At `258ed429` the leader sent 154 to 159 MB/s, and no follower over 250. `peak` gave 524,062 at a p99 of 116 ms, which was 95% of the disk, and `peak-flood` 1,125,116 at 186 ms. A run of `peak-json` started late, and was void. The paused region was current 27 s after its return, with goodput near 378,000. But after the election, goodput took 4 s to climb back.

## Does the peak hold for forty minutes?

**Question.** The rushes so far ended before the page cache was full, and before much was trimmed. One machine can keep up only a quarter of the rate. Do goodput, waits and memory stay flat through 2.6 billion records? Short runs come first on the same machines, to check the mended election and to try a shorter queue.

These hosts were the busiest yet, and withheld 1.5 to 3.2 cores from two or three of the six validators that commit. At `7b797f7c`, with one run each:

| Scenario | Goodput | p50 and p99, ms | Tails' p99, ms |
| --- | --- | --- | --- |
| `peak-json` | 792,456 | 93 and 221 | 1,589 |
| `peak` | 411,201 | 88 and 258 | 1,180 |
| `peak-flood` | 936,206 | 112 and 373 | 2,654 |
| `peak-flood`, aiming at 70% of the queue | 544,686 | 76 and 139 | 287 |

The shorter queue lost, since the hosts' pauses alone fill it. After the region's pause, the gap was 452 ms, and goodput stayed between 190,000 and 350,000 until the region was current, 9 s after its return.

We suspected `ed166e5b`, which expects little of a link that has been full. Without it, goodput during the pause was 375,000, but it then sank to 110,000 after the lead moved back. Validators of `258ed429` gave 1,136,837 with `peak-json` on these machines, but in a calmer minute, and with a late generator. That run's last reread failed because we stopped its validators. Three more runs of that comparison started late and were void. So the hosts probably explain the fall, but a share for the later commits is not ruled out.

The long run then used the same machines and build, with a retention of 12 GiB. It was valid, and no promise broke.

| Figure | `peak-flood` for forty minutes |
| --- | --- |
| Goodput | 1,002,048, which is 80% of the disk, and about 890,000 in the worst two minutes |
| p50 and p99, ms | 72 and 217, and a p99 of 262 from the far region |
| Refusal p99, ms | 56 |
| Light first tries | 99.7% |
| Changes of leader, and the longest gap | One, and 102 ms |
| A validator's memory, MiB | 2,078 to 2,145 after two minutes, 2,193 to 2,344 at the end, and once 3,159 |

Two readers got all 2,407,488,138 records, and agreed. The far region's reader averaged only 79 MB/s, and 735 million records were trimmed before it reached them. Its machine's own writes among those went unchecked. We have not found why it was slow.

## Was it the hosts, and what do the archive and the memory for IDs cost?

**Question.** The fall to 790,000 came with both busier hosts and a newer build, and only runs of both builds in turn on the same machines can tell those apart. The archive, consumers and the default memory for IDs have never run at the whole rate, where they compete for real links and capped disks. What do they cost there? It takes the same fifteen machines, one for the bucket and two for the consumers.

| Run, in order | Validators of | Goodput | p50 and p99, ms |
| --- | --- | --- | --- |
| `peak-json`, not valid as a load machine's host starved it | `d09e2e51` | 1,122,901 | 66 and 248 |
| `peak-json` with the default memory for IDs | `d09e2e51` | 920,131 | 94 and 207 |
| `peak-json` | `258ed429` | 1,161,720 | 74 and 147 |
| `peak-json` | `d09e2e51` | 1,126,072 | 84 and 197 |
| `peak-json`, not valid as the generator ran late | `258ed429` | 1,153,684 | 80 and 174 |

So on these hosts the newer build costs 3% of the goodput, and not 30%. Its p99 may be longer, but a voter lost 3.9 cores to its host in that run. While the leader's region was paused, goodput was only 54%.

The run with the archive was void, as one load machine refused to start 219 ms late. The other five still showed two limits. The archive took 80 MB/s where the log grew by 100, and ended 27 s behind. Two of the eight workers fell behind, and the retention overtook one.

## Does a leader that inherits the cap recover faster?

**Question.** The 54% appears only with real far voters whose hosts pause. A build in which the next leader inherits the disks' cap is ready, and so is one whose leader feeds the near region itself. Do they help on the same machines?

| One run each | Goodput | p50 and p99, ms |
| --- | --- | --- |
| The leader's region is paused | 96% from 2 s on, and 78% as it catches up | 71 and 160 |
| `peak-json`, with the leader's neighbours on busy hosts | 923,809 | 85 and 195 |
| `peak-json`, and the leader feeds the near region | 1,129,609 | 71 and 174 |
| `peak`, likewise, with a shorter queue at the onset | 487,941 | 50 and 127 |

The last run cut the onset's p99 from 219 to 122 ms, but only 93% of light writes got in at once during it. With the mended tails, three readers that slept for 10 s then took 150 to 238 MB/s, and caught up.

Another run was void like the first. Its load machine was touching its heap at only 30 MB/s, so warming now stops before the start. That made us suspect that the withheld cores were really the hosts' page faults, caused by our own page cache. They are not: a machine loses as much at normal load as in the rush, in waves of about half a minute.

## Does the release meet the target?

**Question.** The release needs each line of the target measured on one build: three short runs of each scenario, a cut and a power cut of a region, a power cut to all, the archive with consumers, the default memory for IDs, and forty minutes. None fits on one machine at the whole rate, and only separate machines can lose unsynced bytes for real. It takes the same eighteen.

No promise broke, and no record went unchecked. The first four runs used a build of `43798a05` without the two prefetches of [the write path](the-write-path-in-stages.md). The rest used `fc92df9d`, whose onset keeps more room for light gateways.

| Run | Goodput | p50, p99 and the far region's p99, ms | Refusals' and tails' p99, ms | Goodput in the onset, and its light first tries |
| --- | --- | --- | --- | --- |
| The leader's region is cut off | 451,266 | 70, 182, 190 | 909 and 1,442 | 546,468 and 99.0% |
| It loses power | 418,941 | 83, 152, 160 | 299 and 582 | 517,192 and 99.4% |
| JSON, and all lose power; not valid, as the generator ran late | 855,184 | 93, 233, 242 | 573 and 283 | 1,051,688 and 97.7% |
| `peak-flood` for forty minutes | 1,040,549 | 63, 143, 152 | 49 and 520 | 1,205,880 and 99.6% |
| `peak-json` | 1,116,344 | 76, 182, 195 | 56 and 1,360 | 1,040,663 and 99.7% |
| | 1,150,495 | 72, 174, 174 | 109 and 762 | 976,238 and 98.6% |
| | 1,083,007 | 53, 117, 131 | 56 and 664 | 1,133,360 and 99.3% |
| `peak` | 473,498 | 49, 180, 193 | 17 and 97 | 543,932 and 100% |
| | 490,516 | 38, 74, 80 | 34 and 188 | 556,730 and 100% |
| | 489,280 | 39, 88, 101 | 21 and 786 | 555,678 and 99.9% |
| JSON with the archive and consumers | 1,089,113 | 72, 152, 160 | 81 and 373 | 1,124,133 and 98.8% |
| JSON with the default memory for IDs | 942,097 | 61, 172, 182 | 74 and 133 | 780,036 and 96.8% |
| The leader's region is paused | 453,129 | 67, 133, 143 | 71 and 1,081 | 538,347 and 99.9% |

| The region's fault | Gap, ms | Goodput from 3 s on, and the worst second's p99 | Current after | Goodput until then, and the median second's p99 |
| --- | --- | --- | --- | --- |
| Pause | 397 | 99% and 131 ms | 27 s | 80% and 131 ms |
| Cut | 346 | 98% and 147 ms | 31 s | 81% and 164 ms |
| Power | 483 | 101% and 147 ms | 45 s | 80% and 147 ms |

After the power cut, the validators took 2 s more to start, and so had 10 s of the log to fetch.

The forty minutes had 2,500,939,918 records, no change of leader, and no minute under 1,008,000 a second. With the default memory for IDs, sealing kept up, and the disks were the limit.

The archive ended 46 s behind. Its uploader takes in the log, reads each upload back, and reads it again before the trim, which is nearly all that one machine's link carries. The six light shards stayed within a second. Each wallet's shard comes over one stream, and its `weir tail` fell behind. We did not show why.

## Does the archive keep up, and do the figures hold on the last build?

**Question.** The uploader now overlaps its work, and only real links can show whether it keeps up with the whole peak. The release's figures also came from two builds, and faults have been mended since. So every run above is repeated on one commit. The forty minutes run meanwhile on fifteen more machines, which costs the same as running them afterwards.

The build was `5095b842`, and the hosts were the busiest yet. They withheld 0.7 to 2.0 cores from the average validator, and up to 4.4 from one. Even at normal load a second's p99 was 80 to 230 ms. No check that finished found a broken promise.

| Run, in order | Goodput | p50, p99 and the far region's p99, ms | Refusals' and tails' p99, ms |
| --- | --- | --- | --- |
| The leader's region is cut off | 406,815 | 101, 244, 242 | 180 and 614 |
| JSON, and all lose power; the generator ran late | 348,516 | 89, 631, 508 | 631 and 193 |
| `peak-json` | 897,005 | 122, 291, 299 | 152 and 614 |
| `peak` | 412,712 | 89, 252, 262 | 70 and 231 |
| `peak-json` | 711,415 | 105, 287, 295 | 67 and 647 |
| `peak` | 442,767 | 74, 229, 236 | 117 and 236 |
| `peak-json` | 971,762 | 106, 360, 381 | 60 and 254 |
| `peak` | 380,759 | 86, 270, 283 | 56 and 1,147 |
| The leader's region is paused | 365,259 | 97, 256, 250 | 88 and 5,112 |
| JSON with the default memory for IDs | 739,264 | 121, 344, 434 | 137 and 7,799 |
| The leader's region loses power | 405,424 | 90, 225, 229 | 101 and 1,024 |
| JSON with the archive and consumers; the generator ran late in the onset | 865,602 | 114, 287, 332 | 131 and 2,490 |

| The region's fault | Gap, ms | Goodput from 3 s on | Current after | Goodput until then |
| --- | --- | --- | --- | --- |
| Cut | 669 | 97% | Two in 40 s. The third had lost 3.4 cores, and was behind when the run ended, 58 s on. | 91% |
| Pause | 537 | 88% | 41 s | 63% |
| Power | 621 | 101% | 26 s | 94% |

**The archive was at most 5.5 s behind,** where it had ended 46 s behind. But the log grew a fifth more slowly, so a million a second is not shown. The larger wallet's worker fell 29 s behind, and then read about 750,000 positions a second. In the run before, it had used under half a core, so its one stream is the likely limit.

**The forty minutes** had 1,644,801,437 records, at 683,367 a second, and 329,000 in the worst minute. The lead changed seven times, and no gap that we saw was over 0.7 s. Memory was 1,982 to 2,178 MiB after two minutes, 2,070 to 2,275 at the end, and once 3,051. One generator ran late. Our script stopped two of the six parts before they had checked the log, so there is no whole verdict.

Two runs were void, and are repeated in the table. A load machine started late in the first with the archive. The first power cut of the region was stopped before its checks, and there the lead came home only after 76 s.

### Was it the hosts again?

Validators of `fc92df9d` and of `5095b842` then took turns with `peak-json`. The second run never started, and the first and third were not checked to the end.

| Run | Build | Goodput | Cores withheld from the nine |
| --- | --- | --- | --- |
| 1 | Older | 1,068,000 | |
| 3 | Older | 882,000 | |
| 4 | Newer | 490,636 | 11.1 |
| 5 | Older | 579,780 | 13.4 |
| 6, whose generator ran late | Newer | 337,351 | 18.2 |

So the hosts halve the older build too. But the newer lost both pairs, as the hosts grew worse, and a share for it is not ruled out. [On one machine](figures-of-0.5.0.md#the-last-fixes) the two are equal. Nor do we know whether our second cluster added to the hosts' load, though runs 5 and 6 came after it had stopped.

Goodput falls much further than the cores do. Our reading is that each pause on a commit's path looks like a queue, and so credit backs off.

## A quarter of the peak on one machine

At `fe08408f`, one rush of 30 s each gave 268,657 for `peak-json` at a p99 of 112 ms, and 119,891 for `peak` at 98 ms.
