# Where the time goes

## The question, before any speed work on 0.7.0

On the target's machines, with default settings, where does a write of the peak wait, what are the machines doing meanwhile, and how far is that from the floor of the same hosts, measured in turn? One machine can run only a quarter of the peak, and has neither the links nor the hosts' pauses. It takes nine validators of 8 cores and six load machines.

## The runs

The validators were of `744a7fa4`, with Ed25519, TLS, no retention, and real disks capped at 125 MiB/s. The hosts were AMD EPYC with AVX-512 IFMA, and busy. The scenario was `peak-json` with a rush of 30 s, `proxy_threads: 4` and a new seed for each run. `scripts/peak` took the steps, and `test/floor` ran straight after each. Every answer was checked and right. These figures belong to the row with a signature on each record, on busy hosts.

| Run | Goodput | p50 and p99, ms | Most cores withheld from a validator | The floor at 100 MB/s, p50 and p99 | Valid |
| --- | --- | --- | --- | --- | --- |
| A | 765,695 | 104, 270 | 3.0 | 26, 81 | No |
| B | 552,151 | 116, 336 | 3.1 | 32, 73 | No |
| C | 913,109 | 109, 240 | 1.3 | 45, 171 | No |
| D | Void | | | 59, 1,562 | |
| **E** | **898,765** | **110, 291** | 4.2 | **26, 105** | Yes |

In A to C, 1.1 to 1.9% of the onset's attempts left late, where 1% is allowed. Their rushes kept that limit. In D a load machine missed the start, as its host withheld 4.8 of its cores. Two load machines were replaced before E.

## The table, for run E

**Against the limit.** A record took 103 bytes, so the disks allow 1,270,000 a second before the index, or about 1,150,000 with what else they write. The rush's 27.0 million records took 30 s where they needed 23.4, which is 1.3 times the limit. The floor is bare bytes that each origin sends to all, at the same byte rate. A typical write waited 4.3 times the floor's, and the slowest 1% waited 2.8 times. So the rate is within twice its limit, and the wait is not.

| Stage of a write | Mean at 90,000 a second, ms | Mean in the rush | Its slowest 1%, under | The rush's mean in A, B and C |
| --- | --- | --- | --- | --- |
| Checking | 0.7 | 4.0 | 50 | 1.9, 1.7, 2.6 |
| Gathering | 2.0 | 6.7 | 30 | 6.5, 8.4, 6.2 |
| Packing | 0.5 | 5.0 | 30 | 3.8, 4.1, 4.2 |
| Forwarding, there and back | 19.9 | 25.2 | | 22.0, 22.6, 21.1 |
| Ordering | 3.5 | 3.8 | 30 | 4.3, 4.8, 3.4 |
| **Spreading** | 18.1 | **46.4** | | 49.9, 60.2, 45.9 |
| Syncing | 2.2 | 10.3 | | 9.2, 6.9, 15.8 |
| In all, at the validators | 46.3 | 99.4 | | 95.2, 105.4, 97.1 |

So a write spends 71% of its wait on links and relays, 16% in or waiting for cores before it leaves its validator, 10% at the disks and 4% at the leader. Distance explains about 23 of the links' 72 ms. The stages with no p99 are found by subtraction.

A rush has no end that machines reach in turn, so we rank the validators by the wait of the writes that entered by them.

| Validators | Mean wait, ms | Its slowest 1%, under | Disk's delay, ms | Cores withheld |
| --- | --- | --- | --- | --- |
| The quickest, which leads | 73 | 150 | 9 | 0.3 |
| Half were at or under | 93 | 200 | 10 | 0.6 |
| Eight of nine | 135 | 300 | 68 | 2.1 |
| The last | 183 | 1,000 | 168 | 4.2 |

| Of a validator's 8 cores, the mean of those eight | Cores | Part |
| --- | --- | --- |
| Computing | 3.2 | 40% |
| In the kernel, which is mostly sending and receiving | 1.9 | 23% |
| Withheld by the host | 0.9 | 11% |
| Idle, or waiting for the disk | 2.0 | 25% |

Weir itself took 3.7 to 4.6 cores on those eight, and the network's tunnels most of the rest. Their disks wrote 95 to 98 MB/s, or 74% of the cap. Each sent 32 to 205 MB/s, where a machine can send about 360.

**Why the last was last.** It was a slower machine. Its host withheld 4.2 cores, and it fell behind the log, at 66 MB/s. The next slowest lost 2.1. In A and B, too, the validator with the most withheld had the longest waits. Relays were already passed over there, since the last sent only 9 MB/s. But its own gateways stayed with it, which put the near region's p99 at 393 ms, against 174 at home and 248 far away.

## What follows

1. **The machines mostly waited for each other,** so the way that they coordinate must change. Spreading is the longest stage, and grew most, in all four runs. It takes 28 to 44 ms more in the rush than at a light load.
2. **The disks were a quarter idle,** with 1.3 million writes a second held back. Flow control takes the spreading's delay for a full disk.
3. **The tail is the starved host's own gateways.** Moving them, or refusing them so that they move, would shorten it. No change to spreading will.
4. **Cores come next.** At 1,150,000 a second the idle quarter would be gone.

## A trap that the probe showed

The probe's `tree` mode collapsed in all five runs, with a p99 of 3 to 8 s. Followers ask the leader for a body that is 40 ms late. Once that begins, the leader sends every body eight times, and every later one is late. In one more run, each follower asked for 99% of the bodies. So those runs measure that rule, and not a tree. Weir's own tree did not collapse on the same hosts, and the `origin` mode did so once, in part, after D. A new way of spreading must bound what the leader sends again.

## The starting point on one machine

`scenarios/busy-hosts.yaml` ran on a quiet 32-core AMD EPYC, with the data in memory. The validators of `744a7fa4` took turns with those of `b47a2fff`, which has [the mend for stalls](stalls-under-capacity.md), on seeds 8100 to 8102. Each was stopped for 15.4 or 15.5% of the time. Every answer was right, and nothing was refused at normal load.

| Validators | Goodput in the rush | Of the disks | p99, ms | From the far region | Light first tries |
| --- | --- | --- | --- | --- | --- |
| `744a7fa4` | 63,110; 79,920; 71,451 | 53, 66, 60% | 154, 174, 176 | 164, 188, 193 | 99.9% |
| `b47a2fff` | 67,961; 76,479; 67,060 | 57, 63, 56% | 156, 174, 164 | 168, 186, 180 | 99.8 to 99.96% |

The two do not differ beyond the seeds' spread. The p99 was already 120 to 131 ms at normal load. The report named `syncing` as the limit in five of the six runs, though two fifths of the disks' time was free. A validator that is stopped during a sync counts that pause as the sync's, so that stage must be read beside the disks' use.

## After the fixes of losses and wrong answers

These ran on a quiet 32-core AMD EPYC with the data in memory, three times each in turn with `744a7fa4`, on new seeds. Every answer was right.

| Scenario | Build | Goodput in the rush | p99, ms |
| --- | --- | --- | --- |
| A quarter of `peak-json` | `744a7fa4` | 130,346; 154,936; 195,375 | 139, 130, 124 |
| | `7d93b7e1` | 153,646; 183,388; 188,685 | 135, 129, 128 |
| `month-end` | `744a7fa4` | 44,283; 44,591; 44,687 | 85, 84, 85 |
| | `6b034a79` | 44,221; 44,144; 44,214 | **158, 145, 154** |

In the quarter, each validator's two threads were full, and the limit was `checking`. The host withheld cores in the first three of its six runs, so the builds cannot be told apart.

Month-end had got worse. We first suspected the mend for stalls, but a build without it had the same spike of 300 to 430 ms. It came at each millionth record, when every validator saved a part of the index of times. That file now lists gateways, and takes about 3 MB. These are single runs with a rush of 24 s, on another machine:

| The file is written | Worst second's p99, ms | The rush's p99 | Goodput |
| --- | --- | --- | --- |
| At once (a rush of 55 s) | 352 | 180 | 44,470 |
| In steps of 128 KiB, with no rest | 231 | 107 | 43,922 |
| In steps of 64 KiB, with no rest | 266 | 195 | 44,211 |
| **In steps that follow the log, of a twenty-fourth of it** | 137 | 86 | 44,159 |

The bytes remain, and cost about 1% of month-end's goodput, which is now under its limit of 44,500. Listing gateways only under a retention would save them. But `weir trim` on full disks would then have to read all that it deletes first. The stepped build has not been timed in turn. [Thinner lists](writers-by-the-quarter.md) have since won that back.

## With the speed work of 0.7.0

These are the median runs, by their p99, of [three rounds](peak-runs-of-0.7.0.md#where-does-the-time-go-now) on the same nine machines. The new build is `47691abb`.

| | JSON, `744a7fa4` | JSON | Bundles |
| --- | --- | --- | --- |
| Goodput | 897,908 | 1,109,796 | 2,282,923 |
| The limit: 131 MB/s, over a record's stored bytes | 1,290,000 | 1,210,000 | 2,790,000 |
| The rush's time, over the least that it needed | 1.43 | 1.09 | 1.23 |
| p50 and p99, ms | 89, 227 | 53, 120 | 118, 324 |
| The floor's in that round | 24, 95 | 26, 97 | 37, 135 |
| Checking, mean ms | 1.2 | 0.8 | 1.3 |
| Gathering | 5.8 | 3.7 | 3.1 |
| Packing | 3.2 | 1.6 | 4.2 |
| Forwarding, there and back | 17.9 | 18.6 | 37.8 |
| Ordering | 2.7 | 1.0 | 20.3 |
| Spreading | 52.0 | 15.9 | 40.9 |
| Syncing | 5.5 | 6.3 | 9.1 |
| The mean wait at the quickest validator, the fifth, the eighth and the last | 68, 84, 101, 106 | 29, 46, 60, 61 | 88, 117, 121, 142 |
| Cores of 8: computing, in the kernel, withheld, idle | 2.7, 1.8, 0.6, 2.9 | 2.5, 2.0, 0.4, 3.0 | 3.1, 1.8, 0.6, 2.3 |

**With a signature on each record, the disks are full,** at 126 of their 131 MB/s. Distance explains about 23 ms of the 35 on links, and the last validators are the far ones. The p99 is the near region's, whose one starved host withheld 1.8 cores and kept its gateways. The other two regions were at 80 and 95 ms. So the next gain is to move gateways off such a host.

**With bundles, the wait is a queue, and not a cost.** At 600,000 a second it is as short as JSON's. In the rush, forwarding and ordering grow by 39 ms, which points at the leader, though it has 1.4 cores idle. Each ingress reached its ceiling of bytes in two earlier runs. So flow control lets in more than keeps the disks full, and must count what waits before the proposal.

## With the law for the wait, on very busy hosts

These are [single runs](peak-runs-of-0.7.0.md#what-does-a-shorter-queue-cost), on hosts that withheld more than any before. The two with bundles are a pair in turn, and the second of them also logged a trace of flow control.

| | JSON, `242fc0cd` | Bundles, `0f98b8de` | Bundles, `778cd6d0` |
| --- | --- | --- | --- |
| Goodput | 1,007,289 | 2,317,119 | 1,808,579 |
| The limit: 131 MB/s, over a record's stored bytes | 1,300,000 | 2,840,000 | 2,840,000 |
| The rush's time, over the least that it needed | 1.29 | 1.23 | 1.57 |
| p50 and p99, ms | 90, 291 | 135, 393 | 103, 242 |
| The floor's in that round | 26, 72 | 33, 80 | 33, 80 |
| Checking, mean ms | 3.7 | 1.5 | 1.7 |
| Gathering | 4.3 | 3.4 | 3.1 |
| Packing | 3.5 | 4.6 | 4.9 |
| Forwarding, there and back | 26.5 | 30.7 | 26.6 |
| Ordering | 4.3 | 15.3 | 6.8 |
| Spreading | 26.2 | 26.5 | 29.2 |
| Syncing | 16.1 | 33.4 | 13.3 |
| The mean wait so far at the quickest validator, the fifth, the eighth and the last | 54, 74, 92, 99 | | 47, 79, 92, 94 |
| Cores of 8: computing, in the kernel, withheld, idle | 2.7, 1.9, 0.9, 2.4 | 3.4, 2.0, 0.4, 2.1 | 2.8, 1.7, 1.0, 2.4 |
| The leader's: computing, in the kernel | 3.9, 2.2 | 4.6, 2.1 | 4.7, 2.0 |

**The queue before the proposal and at the disks is mostly gone, and the wait on links is not.** Forwarding and spreading take 53 to 57 ms, where distance explains 23, and they took 31 to 36 at 600,000 a second. Each message there passes a tunnel's process and Weir's on two hosts, and waits whenever one of those has no core. So the longest waits follow the withheld cores, and a lower rate shortens them little.

**The leader is the fullest machine.** It has 1.1 to 1.6 cores idle, where the mean validator has 2.1 to 2.4. Half of its own work is for the gateways that enter by it, so it now advises them to leave. We have no clean pair that says what that gains.

### On hosts that were less busy

These ran [an hour later](peak-runs-of-0.7.0.md#has-jsons-peak-got-worse-and-what-does-a-power-cut-cost), with `ccf9225c`. The floor was 37 and 120 ms.

| | JSON | Bundles |
| --- | --- | --- |
| Goodput, and the disks' limit | 1,173,510 of 1,290,000 | 1,894,097 of 2,920,000 |
| The rush's time, over the least that it needed | 1.10 | 1.54 |
| p50 and p99, ms | 48, 100 | 96, 258 |
| Checking, gathering and packing, mean ms | 0.8, 2.9, 1.9 | 1.1, 2.7, 3.5 |
| Forwarding, ordering, spreading and syncing | 19.5, 0.9, 13.7, 5.1 | 27.2, 7.0, 34.5, 8.1 |
| The p99 from home, near and far | 84, 81, 111 | 252, 213, 307 |
| The leader's cores: computing, in the kernel, withheld | 1.9, 1.9, 0.9 | 3.6, 2.2, 0.3 |

With JSON a write now waits no longer in the rush than at normal load, and the disks are the limit. What passes 100 ms is the far region, whose median is 70. With bundles the disks are a third idle and the wait is on links, which is the next thing to follow.

## Month-end, with all of that

These ran in turn on a 32-core AMD EPYC, with the data in memory and new seeds. Every answer was right. The host withheld cores in the first three runs, and most in the new build's first.

| Build | Goodput in the rush | p99, ms | The validators' CPU, s |
| --- | --- | --- | --- |
| `744a7fa4` | 44,748; 42,746; 44,693 | 83, 108, 83 | 1,049; 1,054; 898 |
| `183f60a9` | 43,044; 44,685; 44,747 | 166, 91, 88 | 1,139; 993; 951 |

On a calm host the rate is level, the p99 is 5 to 8 ms longer, and the CPU time is 6 to 11% more, where it was to be halved.
