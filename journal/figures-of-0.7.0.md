# Figures of 0.7.0

These runs compare 0.7.0 with 0.6.0 (`744a7fa4`) on one machine. [Another entry](the-target-at-0.7.0.md) has the peak on separate machines.

## Method

Each series had a fresh virtual machine that ran nothing else, with 32 threads of AMD EPYC (Zen 3, with AVX2 and no AVX-512). The releases took turns, three times each, with the older first and a new seed for each pair. The bench of 0.7.0 drove both, and the data was in memory. It checked every answer, and **no run broke a promise.**

```sh
weir bench SCENARIO --binary "$(scripts/weir-at 744a7fa4)" --dir /dev/shm --seed SEED --report out.json
```

A cell lists the runs in order. *Withheld* is the mean number of cores that the host kept back during a run. A star marks a run that is not valid, since its load left late. CPU time is that of all validators, from their start to the end of the check.

## Month-end

The whole scenario takes four minutes, most of which the gateways spend on what the rush left them. These runs have 5 s of normal load and 30 s of rush, and no last phase. The first version (`f28009c`) ran its own bench. The build is `6c9ff3e7`, on seeds 70101 to 70103.

| Release | Goodput | p99, ms | Refusals' p99 | p99 at normal load | CPU, s | Memory, MiB | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 44,265; 44,690; 44,750 | 100, 89, 89 | 77, 12, 11 | 44, 23, 24 | 181, 166, 169 | 284, 272, 281 | 4.2, 0, 0 |
| 0.6.0 | 44,258; 44,266; 44,744 | 91, 88, 84 | 14, 61, 11 | 29, 26, 21 | 212, 175, 150 | 250, 260, 257 | 0.1, 2.7, 0 |
| The first version | 40,521; 42,812; 43,190 | 89, 162, 86 | 11, 20, 4 | 18, 30, 14 | 357, 305, 280 | 228, 249, 233 | 2.5, 9.2, 0 |

The limit of 44,500 a second at 90 ms holds on a calm host, by 1 ms, and was missed on the busy one. In the last round, when the host was calm for all three, 0.7.0 used 13% more CPU time than 0.6.0, and 40% less than the first version. The aim was half of 0.6.0's.

A last series had the scenario's whole 15 s of normal load and 60 s of rush. The build is `cc4f342e`, on seeds 70401 to 70403.

| Release | Goodput | p99, ms | Refusals' p99 | p99 at normal load | CPU, s | Memory, MiB | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 44,732; 44,781; 44,767 | 89, 89, 89 | 11, 9, 10 | 22, 20, 22 | 339, 329, 339 | 312, 316, 318 | 0.1, 0, 0 |
| 0.6.0 | 44,683; 44,570; 44,603 | 83, 85, 84 | 10, 25, 11 | 21, 24, 22 | 332, 336, 342 | 266, 283, 283 | 0, 0.6, 0 |

**The limit holds in all three,** and here the CPU time is level.

## Three validators of 8 threads

These have synthetic signatures, `--max-procs 8` and a rush of 20 s, and ran in the same series. Goodput is in thousands a second.

| Scenario, and thousands offered | Release | Goodput | p99, ms | Light first tries, % | Tails' p99, s | Memory, GiB | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `loop-limit`, 2,250 | 0.7.0 | 1,220\*; 2,133; 2,145 | 1,442; 55; 61 | 67, 96, 96 | 4.7, 1.4, 2.0 | 1.3, 1.3, 1.3 | 4.8, 0, 0.1 |
| | 0.6.0 | 616; 1,097\*; 1,569 | 401; 532; 116 | 77, 58, 72 | 0.5, 0.5, 0.3 | 1.3, 1.2, 1.2 | 1.8, 4.4, 0.1 |
| `loop-limit`, 3,200 | 0.7.0 | 889\*; 2,016; 2,094 | 283; 122; 113 | 53, 75, 78 | 2.7, 2.8, 4.0 | 1.2, 1.6, 1.5 | 7.4, 0, 0 |
| | 0.6.0 | 700; 1,068; 1,072 | 369; 258; 236 | none, 41, 46 | 0.6, 0.5, 0.3 | 1.4, 1.2, 1.2 | 0.4, 1.3, 0.3 |
| `many-gateways`, 2,250 | 0.7.0 | 821\*; 1,911; 2,027 | 1,573; 112; 97 | 52, 88, 92 | 2.5, 1.6, 3.3 | 1.6, 2.0, 2.0 | 4.4, 0, 0 |
| | 0.6.0 | 791; 1,237; 1,212 | 242; 166; 112 | 49, 61, 58 | 0.5, 0.3, 0.3 | 1.7, 1.8, 1.7 | 0.3, 0, 0.2 |
| `many-gateways`, 3,200 | 0.7.0 | 509\*; 1,589; 1,556 | 3,604; 524; 360 | none, 70, 70 | 6.1, 0.5, 2.8 | 1.6, 2.2, 2.2 | 4.5, 0, 0 |
| | 0.6.0 | 174\*; 855; 846 | 4,325; 180; 287 | none, 28, 30 | 3.5, 0.6, 0.7 | 1.6, 1.7, 1.8 | 6.6, 0.4, 0.3 |

**The targets of 3,000,000, and of 2,500,000 with a million gateways, are missed.** Offering more still lowers the goodput, by about 4% with 35,000 gateways and by a fifth with a million. The first round was also the first use of that machine's memory, which [is slow](what-is-full-at-two-million.md#what-we-tried).

The last series ran two of these again, on a machine that had first filled 32 GiB of its memory.

| Scenario, and thousands offered | Release | Goodput | p99, ms | Light first tries, % | Tails' p99, s | Memory, GiB | Withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `loop-limit`, 2,250 | 0.7.0 | 2,125; 2,131; 2,113 | 68; 89; 101 | 95, 96, 95 | 2.1, 2.1, 2.5 | 1.4, 1.5, 1.4 | 0.2, 0, 0 |
| | 0.6.0 | 1,409; 1,171; 1,471 | 124; 160; 116 | 63, 64, 68 | 0.4, 0.5, 0.3 | 1.2, 1.3, 1.2 | 1.9, 2.9, 0 |
| `many-gateways`, 2,250 | 0.7.0 | 1,648; 1,879; 1,984 | 141; 108; 106 | 81, 89, 91 | 2.9, 3.6, 4.2 | 2.2, 2.0, 2.0 | 0.7, 0, 0 |
| | 0.6.0 | 1,085\*; 1,112; 1,204 | 319; 133; 180 | 49, 55, 58 | 0.5, 0.4, 0.4 | 1.8, 1.8, 1.7 | 1.2, 1.2, 0 |

The host withheld more from 0.6.0. In the two rounds that were calm for both, 0.7.0 gained 37% and 44% in `loop-limit`, and 67% and 65% in `many-gateways`.

## Faults in a rush

The scenarios ran as they are. `region-and-one` had 16 threads, `wiped-in-a-rush` had 2, and the other two shared 14 in turn, all at the same time. The build is `23d9cf56`, on seeds 70201 to 70203. The host withheld 0.3 to 1.6 cores in the second pair, and at most 0.3 otherwise. *Unavailable* counts the seconds in which under 99% of light gateways' writes committed at the first try.

| `region-and-one` | Target | 0.7.0 | 0.6.0 |
| --- | --- | --- | --- |
| Goodput before the loss | | 106,869; 106,974; 107,376 | 106,477; 106,551; 105,588 |
| The gap, ms | Under 1,000 | 601, 690, 647 | 576, 690, 702 |
| Goodput from 3 s on, % | 90 | 95, 95, 94 | 92, 93, 93 |
| Its p99, ms | | 150, 150, 150 | 143, 145, 147 |
| Current after an absence of 10 s, s | 50 | 35, 34, 35 | 33, 33, 32 |
| The worst second meanwhile, % | 75 | 75, 76, 77 | 72, 71, 71 |
| A wiped validator is current after, s | Within the 120 | 115, **not**, 114 | Not in any run |
| Goodput meanwhile, % | 75 | 82, 80, 81 | 100, 100, 102 |
| Unavailable in all, s | | 2, 3, 2 | 3, 7, 7 |

| `rolling-restart` | Target | 0.7.0 | 0.6.0 |
| --- | --- | --- | --- |
| Goodput before | | 107,935; 107,956; 108,180 | 106,270; 106,489; 107,330 |
| Goodput in the 30 s of restarts | | 103,981; 103,088; 104,178 | 101,771; 101,998; 102,676 |
| The worst second, % | 85 | **74, 76, 77** | 68, 64, 63 |
| Seconds under 85% | 0 | **2, 2, 3** | 5, 5, 5 |
| Attempts answered `unknown` | 0 | 0, 0, 0 | 182, 100, 261 |
| p99, ms | | 150, 164, 164 | 112, 106, 110 |
| The longest gap, ms | | 169, 167, 138 | 148, 144, 133 |
| Unavailable, s | | 0, 0, 1 | 4, 6, 5 |

| `wiped-in-a-rush` | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| Goodput before the wipe | 1,192; 1,188; 1,191 | 1,173; 1,178; 1,177 |
| Its p99, ms | 112, 129, 113 | 360, 590, 451 |
| Goodput in the 160 s after it | 993, 992, 996 | 952, 944, 954 |
| Its p99, ms | 95, 95, 94 | 90, 91, 90 |
| Current before the load ended | In no run | In no run |
| Unavailable, of 220 s | 66, 61, 54 | 103, 90, 88 |

Light gateways' first tries are about 99% throughout that scenario, so many of its seconds fall just under the line. In every run of all four scenarios, all voters were current once the load had ended and the bench had waited.

| `availability`: each fault's gap in ms, and its seconds unavailable | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| The lead is moved | 53, 48, 50; 0, 0, 0 | 117, 106, 114; 1, 1, 1 |
| The leader is restarted | 52, 70, 58; 0, 0, 0 | 115, 122, 127; 1, 1, 1 |
| A follower is restarted | 11, 11, 9; 0, 0, 0 | 12, 15, 10; 0, 0, 0 |
| A follower is killed | 21, 12, 18; 0, 0, 0 | 10, 13, 28; 0, 0, 0 |
| The leader is killed | 142, 147, 121; 1, 1, 1 | 109, 113, 120; 1, 1, 1 |
| Its region is paused for 2 s | 636, 572, 591; 1, 1, 1 | 547, 574, 618; 2, 2, 2 |
| A follower is wiped | 11, 9, 9; 0, 0, 0 | 15, 25, 12; 0, 1, 1 |
| Power is cut to all for 1 s | 3,066, 2,991, 2,864; 5, 4, 5 | 4,081, 4,656, 3,619; 7, 7, 6 |
| Unavailable in the whole run, s | 11, 9, 11 | 16, 18, 16 |
| Goodput | 92,864; 92,262; 91,912 | 86,542; 86,300; 93,854 |
| Its p99, ms | 172, 160, 160 | 121, 197, 125 |

## Busy hosts

`busy-hosts` ran with 6 s of normal load and 20 s of rush, with its fault and without it. The build is `327104bb`, on seeds 70301 to 70303, and the real host was calm. Nothing was refused at normal load.

| Hosts | Release | Goodput | Of the disks, % | p99, ms | From the far region | Bytes between regions for a commit |
| --- | --- | --- | --- | --- | --- | --- |
| Stopped 15% of the time | 0.7.0 | 96,998; 97,226; 96,239 | 79, 79, 78 | 184, 170, 176 | 201, 184, 188 | 507, 520, 506 |
| | 0.6.0 | 78,980; 84,714; 82,840 | 65, 70, 68 | 186, 164, 172 | 201, 180, 186 | 415, 411, 428 |
| Calm | 0.7.0 | 108,629; 108,603; 108,711 | 87, 88, 88 | 98, 98, 96 | 104, 103, 101 | 416, 426, 417 |
| | 0.6.0 | 108,685; 108,470; 108,717 | 88, 87, 87 | 97, 99, 96 | 101, 103, 100 | 406, 400, 406 |

So busy hosts gain 17% at the same p99, and calm ones nothing.

## Fifteen validators, and a short retention

These ran in the last series, on 0.7.0 alone, with each pair in turn. The first four rows are the calm form of `busy-hosts`. Fifteen validators had two more regions, 20 or 30 ms from each other one. The rows about retention had an onset of 12 s, so that trims had begun before the rush.

| Cluster | Goodput | Of the row above, % | p99, ms | From the worst region | Bytes between regions for a commit |
| --- | --- | --- | --- | --- | --- |
| Nine in three regions | 108,377; 108,027; 108,257 | | 97, 97, 96 | 101, 101, 99 | 420, 416, 415 |
| Fifteen in five | 103,739; 103,610; 103,344 | 96, 96, 95 | 98, 98, 100 | 101, 101, 105 | 682, 682, 683 |
| Nine, with no retention | 107,884; 107,981; 107,992 | | 98, 98, 96 | 104, 103, 101 | 413, 418, 417 |
| Nine, with 64 MiB | 81,148; 80,040; 80,286 | **75, 74, 74** | 118, 114, 115 | 126, 121, 121 | 426, 427, 428 |
| `sealing-bundles`, with no retention | 1,411,255\*; 1,724,142; 1,641,313 | | 582, 381, 270 | | |
| The same, with its 512 MiB | 1,084,176\*; 1,301,286; 1,430,541 | **77, 75, 87** | 614, 348, 201 | | |

Fifteen keep the target's 90%, at a tenth of the peak's rate. **A short retention misses its 90%** where IDs are sealed in the rush, as they are here. Sealing is [put off](ids-stay-in-the-log.md) only on a disk with room for three hours of a fast log, which we did not run. The host withheld 2.9 and 4.7 cores in the starred runs, and at most 0.6 in the others. `sealing-bundles` had `--max-procs 8`, and its records took at most two thirds of its disks.

## Signed commits, without AVX-512

These ran in the series of `busy-hosts`. The second load is `loop-limit` with Ed25519, offered 900,000 a second for 10 s. The host withheld 0.8 and 0.4 cores from the first and last of 0.7.0's runs of it.

| Load | Release | CPU time for a commit, µs | Goodput | p99, ms | Memory, MiB |
| --- | --- | --- | --- | --- | --- |
| `ed25519`: single HTTP writes to nine | 0.7.0 | 160, 154, 157 | 44,682; 44,721; 44,769 | 89, 87, 88 | 368, 368, 375 |
| | 0.6.0 | 232, 218, 209 | 44,630; 44,902; 44,933 | 85, 85, 84 | 253, 241, 238 |
| Batches over gRPC to three | 0.7.0 | 27.9, 25.2, 25.9 | 797,887; 864,028; 857,470 | 88, 54, 59 | 918, 915, 933 |
| | 0.6.0 | 120.5, 123.3, 121.8 | 200,352; 195,366; 197,860 | 78, 79, 82 | 443, 406, 418 |

**No quiet machine had AVX-512,** so that case was not measured again. [On a crowded one](what-is-full-at-two-million.md#a-signed-commit), a commit took 70% of 0.6.0's time with 35,000 gateways and 92% with a million, where the aims were 50% and 60%.

## What is worse than in 0.6.0

| What | Cause |
| --- | --- |
| Month-end's p99 is about 5 ms longer, and so is its median wait. | Not traced. The queue's aim is the likely cause, since flow control was rewritten. |
| With synthetic signatures, month-end took 13% more CPU time in one calm pair, and 6 to 11% more [earlier](where-the-time-goes.md#month-end-with-all-of-that). In the last three pairs it took the same. | Not found. [Its profile is flat](what-a-single-write-costs.md). |
| Tails are 1.4 to 4.2 s behind at two million a second, where 0.6.0's were under 0.7 s behind at about one million. | Not traced. The reader shares the full machine, and checks every record. |
| With a million gateways that offer 3,200,000, the p99 is 360 to 524 ms, against 180 to 287. The goodput is 85% higher. | Not traced |
| In a rolling restart the p99 is 150 to 164 ms, against 106 to 112. | Not traced. Writes now [wait through a handover](holding-through-a-handover.md), where they were refused and so not counted. |
| While a wiped validator catches up, the goodput is a fifth lower. | That is its price: 0.6.0 held nothing back, and never caught up. |
| A validator's memory is 5 to 17% higher in month-end, and half higher with real signatures. | [The keys' tables](a-table-for-every-key.md#which-tables-are-kept) explain the second. |
| On busy hosts, a fifth more bytes cross between regions for each commit. | [Origins send to every voter](bodies-from-their-origins.md). |

## Each gain by itself

These come from the entries that they link to. Their builds are lost, so none can be run again.

| Change | Its gain | Its cost | The evidence |
| --- | --- | --- | --- |
| [Flow control: voters measure their disks](measuring-at-the-source.md) | On busy hosts the disks' use rose from 48% to 82%. | About three points of use on steady disks between regions | A model, mostly on one seed. The 68% to 79% above is of the whole release. |
| [Flow control: the law for the wait](one-law-for-the-wait.md) | With bundles the p99 fell from 393 ms to 242. | 22% of the goodput | **One pair,** on unequal hosts |
| [Spreading](bodies-from-their-origins.md) | A write waits 6 ms less. Goodput did not change. | About twice the bytes between regions, in that run | Three pairs on one machine. On nine, spreading took 16 ms against 27, in **single runs** on unequal hosts. |
| [The write path](the-ingress-by-the-batch.md) | The ingress's lock fell from 520 ns a write to 140, and goodput rose from 985,000 to 1,549,000. | Credit may be passed by one request for each core. | Profiles, and each build's **calmest run** |
| [Signatures](a-table-for-every-key.md) | The peak's mix takes 4.6 µs in place of 7.1 with AVX-512, and 10.4 in place of 37.7 with AVX2. | Tables of up to 112 MiB and 25 MB | Three turns of a benchmark on a loaded machine |
| [Bundles](bundles.md) | A JSON transfer takes 34 to 44 bytes in place of 104. One build committed 2,283,000 a second with them, and 1,110,000 without. | A p99 of 324 ms against 120. Senders must use them, so they are no speed-up of signed records. | Medians of [three rounds](peak-runs-of-0.7.0.md#where-does-the-time-go-now) on nine machines, before the law for the wait |

## How far each stage is from its floor

| Stage | Now | Its floor | From |
| --- | --- | --- | --- |
| The disks, in month-end | 44,767 a second | 48,500 | Above |
| The disks, at the peak with JSON | 1,173,510 a second | 1,290,000 | [One run](where-the-time-goes.md#on-hosts-that-were-less-busy) |
| The disks, with bundles | 1,894,097 a second | 2,920,000 | One run on the same hosts |
| Links: forwarding and spreading, with JSON and with bundles | 33 and 62 ms | 23, for distance | The same two runs |
| The whole wait at the median, for each | 48 and 96 ms | 37, for bare bytes | The same two runs |
| Cores, for a batched commit on three validators | 8.3 µs | About 5.5 would allow three million a second. | [The roofline](what-is-full-at-two-million.md#the-roofline) |
| The leader's four serial stages | 250 to 330 ns a record each | Three million a second allows 333. | One profile there |
| Cores, for a single HTTP write on nine | 107 to 115 µs | About 25 | Above, and [its entry](what-a-single-write-costs.md) |

So the disks are full in month-end and with a signature on each record. With bundles, the wait is on links and on hosts that withhold cores. On one machine the cores are full, and no one stage is.
