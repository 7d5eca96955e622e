# Figures of 0.5.0

These runs compare 0.5.0 with 0.4.0 (`c25eb83`) on 32-core AMD EPYC virtual machines that ran nothing else. The releases took turns. Data was in memory, and no run broke a promise. Unless a section says otherwise, the machine had no AVX-512 IFMA.

## Month-end

Each release ran its own bench, with 4 s of normal load and 30 s of rush, on seeds 9720 to 9722. The build of 0.5.0 is `092da32b`.

| Release | Goodput | p99, ms | Refusals' p99, ms | p99 at normal load, ms | Validators' CPU, s | Peak memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 44,669 | 85 | 17 | 21 | 151 | 250 |
| | 44,678 | 85 | 12 | 23 | 148 | 249 |
| `31ac27b1`, on another machine | 44,668 | 84 | 9 | 24 | 150 | 252 |
| 0.5.0, on a busy host | 40,210 | 172 | 215 | 65 | 178 | 244 |
| 0.4.0 | 44,659 | 86 | 8 | 16 | 147 | 203 |
| | 44,544 | 109 | 24 | 15 | 148 | 211 |
| | 44,425 | 176 | 114 | 22 | 154 | 207 |
| Baseline (`f28009c`) | 43,144 | 85 | 5 | 18 | 295 | 237 |
| | 43,132 | 83 | 4 | 15 | 285 | 234 |
| The same, on a busy host | 42,276 | 112 | 46 | 25 | 290 | 239 |

The *busy host* withheld ten cores on average, through the last four and a half minutes. Before that it withheld 0.02. We aimed at a third less CPU than 0.4.0, and use the same.

## The write path

The bench of `092da32b` drove both releases, with `--max-procs 8` and the whole rush of 30 s. Release 0.4.0 ran once, and agrees with [earlier runs](the-write-path-in-stages.md). A cell is goodput, with the p99 in ms in brackets.

| Scenario | 0.5.0 | 0.5.0 on the busy host, not valid | 0.4.0 |
| --- | --- | --- | --- |
| `loop-limit` | 1,671,971 (98) and 2,072,999 (101) | 349,851 (2,523) | 414,791 (266) |
| `many-gateways` | 1,376,793 (102) and 1,585,735 (90) | 431,118 (4,653) | 352,588 (295) |

Memory peaked at 1.3 and 1.9 GiB, against 0.4 and 1.0. The tails' p99 was 172 to 377 ms, against 18 and 24 at a quarter of the rate. The longest gap of `loop-limit` was 323 and 367 ms, against 146.

## The quarter peak

These are three runs of `31ac27b1` at `--scale 0.25`, with 4 s of normal load, the onset, and 12 s of rush. All were valid.

| Scenario | Target | Goodput | p99, ms | Refusals' p99, ms | Light first tries | 0.4.0's goodput and p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `peak-json` | 250,000 | 199,953, 190,245 and 199,178 | 123, 123 and 122 | 17 to 20 | 0.97 to 0.98 | 97,200 at 426 ms |
| `peak` | 120,000 | 119,577, 119,070 and 119,424 | 99, 100 and 99 | 22, in the one run with refusals | 1 | 63,000 at 162 ms |

Both miss the target. Without AVX-512 a signature costs several times as much to check, which is the likely limit of `peak-json`.

The last column is from [the baseline](peak-baseline.md), on a like machine with whole phases, so these runs did not alternate. The bench now writes `regions` into each validator's settings, and 0.4.0 refuses that key.

## The last fixes

Release 0.4.0 can run the quarter peak [through a wrapper](peak-baseline.md), though its merchants then bypass the edges. It took turns with `5095b842`, on seeds 9801 to 9803, with 20 s of rush, and 30 in month-end. All runs were valid. A cell is goodput, with the p99 in ms in brackets.

| Scenario | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| A quarter of `peak-json` | 109,579 (393), 115,569 (487), 105,446 (442) | 180,715 (127), 158,745 (130), 182,589 (123) |
| A quarter of `peak` | 76,422 (178), 78,029 (219), 83,614 (201) | 119,148 (100), 118,506 (102), 119,511 (100) |
| `month-end` | 44,579 (85), 44,469 (88), 44,495 (92) | 44,698 (84), 44,591 (89), 44,677 (84) |
| Its validators' CPU, s | 162, 184, 176 | 160, 170, 156 |
| Its peak memory, MiB | 222, 209, 215 | 243, 242, 248 |

To see whether those fixes had cost speed, two builds of 0.5.0 took turns, on seeds 9811 to 9813. In the first pair the host withheld 0.7 and 1.5 cores.

| Scenario | `fc92df9d` | `dd13a9d8` |
| --- | --- | --- |
| A quarter of `peak-json`, for 15 s | 158,920 (131), 183,442 (126), 185,443 (128) | 146,076 (133), 182,830 (125), 192,340 (126) |
| `loop-limit` | 1,444,978 (102), 1,924,724 (45), 2,007,088 (47) | 1,826,633 (53), 1,970,678 (46), 2,072,554 (71) |

The last build, `11a44a6f`, then took turns with 0.4.0, on seeds 9821 to 9823. In the first pair the host withheld about a core. The p99 of `loop-limit` is either near 46 ms or near 100, and we have not found why.

| Scenario | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| `loop-limit` | 343,576 (340), 466,390 (246), 459,516 (242) | 1,644,706 (102), 2,099,068 (109), 1,915,835 (46) |
| `many-gateways` | 276,580 (410), 334,796 (336), 291,478 (418) | 1,243,916 (120), 1,454,019 (104), 1,538,819 (89) |

## Every scenario that both releases ship

The aim was that none is over 5% worse, and **it is missed.** Each release ran its own bench. The builds are `d09e2e51`, on seeds 9700 to 9702, and `29e4454a`, on 9710 to 9712. Two scenarios ran at once, on 16 cores each, but `verify`, `steady` and `one-core` ran alone.

Each figure is one run, of the phase `rush` unless another is named. The host withheld up to 0.35 of a core from 0.4.0 and 0.07 from 0.5.0, which flatters the newer p99s. The three runs of `bursts` show how little one p99 says.

| Scenario, and seconds measured | Goodput: 0.4.0 | 0.5.0 | p99, ms: 0.4.0 | 0.5.0 | Light first tries: 0.4.0 | 0.5.0 | Longest gap, ms: 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `big-and-tiny`, 15 | 17,270 | 17,152 | 156 | 139 | 0.982 | 0.995 | 112 | 100 |
| `bursts`, 10 | 42,201 | 42,948 | 614 | 451 | 0.826 | 0.929 | 200 | 219 |
|  | 43,576 | 42,892 | 483 | 418 | 0.861 | 0.908 | 296 | 277 |
|  | 42,562 | 43,394 | 471 | 614 | 0.894 | 0.854 | 242 | 243 |
| `changing-disk`, `quarter`, 8 | 11,412 | 11,446 | 565 | 557 |  |  | 368 | 348 |
| The same, `recovered`, 8 | 40,505 | 40,796 | 221 | 121 | 0.499 | 0.497 |  |  |
| The same, `faster`, 6 | 64,483 | 64,472 | 90 | 88 | 0.446 | 0.449 |  |  |
| `chaos`, 70 | 33,310 | 35,908 | 260 | 180 | 0.848 | 0.763 | 3,567 | 5,297 |
|  | 30,648 | 35,255 | 270 | 135 | 0.856 | 0.790 | 3,781 | 5,373 |
| `ed25519`, 10, not valid for 0.4.0 | 43,102 | 44,601 | 101 | 88 | 1 | 1 | 48 | 26 |
| `failover`, 32 | 39,679 | 40,919 | 100 | 87 | 0.971 | 0.972 | 116 | 143 |
|  | 40,600 | 40,991 | 99 | 91 | 0.973 | 0.974 | 134 | 127 |
| `flood`, 15 | 44,152 | 44,316 | 152 | 91 | 0.997 | 0.999 | 39 | 28 |
| `flood-10x`, 15 | 11,165 | 11,176 | 262 | 236 |  |  | 168 | 107 |
| `lone-gateway`, 12 | 45,458 | 45,758 | 93 | 90 |  |  | 57 | 40 |
|  | 45,450 | 45,830 | 88 | 92 |  |  | 64 | 54 |
| `lull-in-a-rush`, `lulls`, 40 | 35,219 | 35,433 | 115 | 105 | 0.688 | 0.691 | 3,990 | 3,959 |
| `month-end-json`, 15 | 88,308 | 89,775 | 131 | 119 | 0.995 | 0.997 | 43 | 29 |
| `one-core`, `tenfold`, 10, not valid for either | 20,897 | 17,854 | 197 | 215 |  |  | 49 | 50 |
| `one-far`, 24 | 44,435 | 44,341 | 225 | 223 | 0.999 | 0.999 | 36 | 31 |
| `one-left`, `drain`, 15 | 45,033 | 45,070 | 79 | 85 | 1 | 1 | 58 | 76 |
| `power-cut`, `restart`, 10 | 35,348 | 34,298 | 487 | 152 | 0.639 | 0.589 | 3,446 | 4,026 |
| `retained-rush`, 30 | 44,450 | 39,455 | 86 | 96 | 1 | 0.998 | 30 | 60 |
| `rogues`, 15 | 43,989 | 44,202 | 160 | 90 | 1 | 1 | 40 | 37 |
| `searches`, 10 | 43,188 | 42,851 | 93 | 99 | 1 | 0.999 | 42 | 56 |
| `slow-sync`, 12 | 36,256 | 36,416 | 311 | 319 | 1 | 1 | 122 | 126 |
| `steady`, `steady`, 8 | 607,012 | 603,784 | 90 | 63 |  |  | 38 | 40 |
| `sync-only`, 8 | 89,945 | 90,046 | 176 | 170 | 1 | 1 | 80 | 87 |
| `thin-link`, `thin-follower`, 15 | 44,229 | 43,918 | 125 | 112 | 0.998 | 0.998 | 97 | 87 |
| The same, `thin-leader`, 15 | 35,596 | 44,471 | 311 | 84 | 0.953 | 1 |  |  |
| `verify`, 12 | 43,076 | 44,299 | 112 | 86 | 1 | 1 | 35 | 37 |
| `one-cut-off`, `cut`, 20 | 995 | 994 | 311 | 225 | 0.997 | 0.997 | 111 | 137 |
| `wiped-in-a-rush`, `wiped`, 160 | 930 | 1,014 | 94 | 98 | 0.973 | 0.981 | 306 | 313 |

The last two rows ran on one core of a shared machine with IFMA. `late-retries`, `month-end-full` and `month-end-full-json` were not run.

| What is worse | Cause |
| --- | --- |
| `retained-rush` has 11% less goodput. | IDs are now remembered for seven days by default, and [sealing them takes a tenth of the disk](sealing-from-memory.md). Side by side on the busy host, `092da32b` gave 35,150 by default and 38,924 with `remember_ids: 0`. Both whole month-ends have a retention too. |
| After a power cut to all, commits resume 0.6 to 1.7 s later. | The election now [waits for the slowest voter's replay](proved-disks.md). In the logs of one run, four of five voters were ready 0.4 s before the last, and a leader followed 0.14 s after it. Release 0.4.0 elected one 0.9 s before its last voter was ready. |
| `chaos` and `power-cut` have 8% to 10% fewer light first tries. | The longer gap explains a part. The rest was not found. |
| `one-core`, with `--max-procs 1`, has 6% and 9% less goodput in `full` and `over`, and 15% less in the flood. | Not found. It is one pair of runs, whose generators ran late. |
| The p99 at normal load is often about 5 ms longer, as in `lone-gateway`: 19 and 23 ms against 14. | Not found. Checkpoints now take steps of up to 8 ms outside a rush, which is our guess. |
| At normal load, `bursts` has a p99 of 344 to 381 ms against 274 to 311, and twice the median wait. | Not found. |
| Peak memory is about a fifth higher, and 70% to 75% higher in `steady` and `retained-rush`. | Validators [collect garbage less often](the-write-path-in-stages.md#memory). Other causes were not looked for. |
| Validators use up to a fifth more CPU, as in `lone-gateway`: 87 and 88 s against 73 and 74. | Not found. |

In `chaos`, the gap when the leader and three followers were cut off was 3,159 and 534 ms, against 1,232 and 468. With the leader cut off one way it was 467 and 1,251 ms, against 463 and 493.
