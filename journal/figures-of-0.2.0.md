# Figures of release 0.2.0

These tables were in the docs of release 0.2.0. They describe that release, and many were not measured again. [Performance](../docs/performance.md) and [the comparison](../docs/comparison.md) have the current figures.

Unless a section says otherwise, the build is `7b53e56`, and a cell is the median of three runs with the worst in brackets. In the rushes, nine validators and 35,000 gateways shared one 32-core machine, on modelled disks with 2 ms syncs at 11 MiB/s.

## Three kinds of disk

The disk decides how much of the month-end's 90,000 writes a second the cluster takes, and no setting needs to change. On the reference disk, which limits bytes, it takes about half. If the syncs are slow as well, it takes two fifths. If only the syncs are slow, it takes everything.

Both scenarios below offer 25,000 a second for 10 s, and then 90,000. The rush is measured after an onset of 4 s.

| Figure | `slow-sync` | `sync-only` † |
| --- | --- | --- |
| Disk | 25 ms syncs, at 11 MiB/s | 50 ms syncs, and no limit on bytes |
| Length of the rush, and seed | 12 s, 9191 | 20 s, 9181 |
| Goodput | **35,250** (35,090) | **90,063** (89,921) |
| p99, ms | 336 (340) | 162 (176) |
| Light first tries | 0.999 (0.998) | Nothing is refused |
| p99 in the onset, ms | 467 (500) | 180 (201) |
| Light first tries in the onset | 0.921 (0.918) | Nothing is refused |
| Refused at normal load | Nothing | 68 (95) a second in a new cluster's first 3 s, and then nothing |

† Here and below, these scenarios use gRPC streams and no proxies. They ran on 16 of the cores, while another benchmark used the rest.

## Records that compress

Weir compresses each batch, so the same disk takes more of them. The rush offers 90,000 a second, or 60,000 of the XML transfers.

| Scenario | Rush, and seed | Stored bytes a record | Goodput | p99, ms | Light first tries |
| --- | --- | --- | --- | --- | --- |
| `month-end-json` | 30 s, 9111 | 123 | **79,163** (78,841) | 118 (119) | 0.995 (0.994) |
| The same on release 0.1.0, one run | | 292 | 35,793 | 98 | 0.995 |
| The same on the baseline, one run | | 292 | 36,369 | 85 | 0.991 |
| `month-end` with `payload: iso20022`, at 8,000 and 60,000 a second | 15 s, 9121 | 224 | 44,727 (44,628) | 114 (135) | 0.998 (0.998) |
| `month-end` with `payload: binary` | 15 s, 9131 | 112 | 85,577 (85,460) | 125 (130) | 0.988 (0.988) |

Another rush † offers 100,000 a second from gateways that drop what is refused, and flips between JSON and random payloads every 10 s (seed 9141). A flip to random payloads halves the capacity at once, and waits rise until the cluster has followed.

| Turn | Goodput | p99, ms | Light first tries |
| --- | --- | --- | --- |
| JSON | 79,854 (79,849) | 117 (127) | 0.992 (0.992) |
| Random | 43,385 (42,570) | 336 (356) | 0.959 (0.955) |
| JSON | 79,353 (78,530) | 106 (106) | 0.986 (0.985) |
| Random | 43,594 (43,428) | 356 (365) | 0.953 (0.952) |

## Floods and failovers

In `flood`, gateways ignore hints. In `rogues`, ten gateways and some forgers send most of the load. In `failover`, the leader is killed twice in a flood.
The rushes were cut to 15 s, or 24 s for `failover`, so the slow first second weighs more in the p99 than it does in a long rush.

| Scenario, and seed | Release | Goodput | p99, ms | Refusal p99, ms | Light first tries | Longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `flood`, 9151 | 0.2.0 | 42,970 (42,931) | 116 (121) | 5.4 (5.6) | 0.996 (0.996) | 34 (52) |
| | 0.1.0 | 42,037 (42,004) | 87 (88) | 4.3 (4.5) | 0.995 (0.994) | 44 (54) |
| `rogues`, 9161 | 0.2.0 | 43,147 (43,098) | 106 (106) | 6.7 (6.7) | 0.989 (0.966) | 41 (67) |
| | 0.1.0 | 41,597 (41,588) | 91 (91) | 5.9 (6.0) | 0.999 (0.999) | 44 (48) |
| `failover`, 9171 | 0.2.0 | 42,581 (42,548) | 108 (110) | 5.8 (5.8) | 0.984 (0.984) | 87 (111) |
| | 0.1.0 | 41,921 (41,877) | 97 (102) | 5.1 (5.3) | 0.984 (0.983) | 91 (95) |

## Other loads and networks

| Scenario, and seed | What is measured | Goodput | p99, ms | Light first tries |
| --- | --- | --- | --- | --- |
| `one-far`, 9201 | 16 s of rush with one follower 150 ms away, and no proxies | 42,971 (42,963) | 229 (231) | 0.998 (0.998) |
| | The next 20 s, while the outboxes drain | 42,789 (42,753) | 223 (225) | 1.000 (1.000) |
| `one-far` with 200 gateways, 9211 | 9 s of rush | **39,045** (33,543) | 426 (565) | **0.765** (0.757) |
| | The same without the delay | 43,475 (43,365) | 92 (94) | 0.986 (0.984) |
| `big-and-tiny` †, 9221 | 30 s of 256 KiB writes among small ones | 16,012 (15,759) | 158 (170) | 0.991 (0.986) |
| | The 21 s (23) until the outboxes are empty | 20,855 (20,566) | 145 (145) | **0.848** (0.845) |
| `bursts`, 9234 | 10 s of rush, with half the load at the top of each second | 42,154 (41,265) | 385 (647) | **0.876** (0.829) |
| | The onset of 4 s before that | 36,625 (33,865) | 950 (950) | **0.517** (0.502) |
| | The 4 s of normal load before the onset | | 336 (373) | **0.896** (0.867) |
| `flood-10x`, 9241 | 30 s at 115,000 a second, on a quarter of the disk | 10,915 (10,708) | 137 (147) | None is light |
| `changing-disk`, 9251 | 8 s after the disks drop to a quarter of their speed | 11,010 (10,986) | 532 (541) | None is light |
| | 8 s after they recover | 41,761 (41,736) | 108 (109) | **0.532** (0.530) |
| | 6 s after they gain a half | 62,004 (61,896) | 98 (101) | **0.465** (0.464) |

- In `changing-disk`, goodput was at 90% of the new rate or more from the second second after each change.
- With 200 gateways and the delay, the load generator ran up to 557 ms late, so the bench called all three runs not valid for speed. Its lateness counts in the waits.
- The machine's host withheld about 3.5 cores during `flood-10x`. It withheld 4 during an earlier series of `bursts` (seed 9231), whose rush had light first tries of 0.915 (0.909).

## Real capped disks

Nine validators ran on separate 8-core virtual machines, with TLS, 1 GiB of retention, the disk model off and the disks capped from outside. Three more machines offered 90,000 writes a second in gRPC batches of 64, for 20 s after an onset of 4 s.
In three of the six runs, one of those machines was stopped during its last check. Its part of the goodput is then the mean of its progress lines, and its answers are not fully checked.

| Cap | Goodput | p99, ms | Light first tries |
| --- | --- | --- | --- |
| 300 operations a second | 90,091 (90,039) | 90 (174) | Nothing is refused |
| 11 MiB/s | 42,694 (42,007) | 115 (143) | 0.998 (0.997) |

Under the cap on bytes, the onset had a p99 of 215 to 252 ms, and light first tries were 0.96 to 0.98.

## The whole month-end

`month-end-full.yaml` and `month-end-full-json.yaml` offer 90,000 writes a second for forty minutes, with 1 GiB of retention. Before a validator deletes records it must [*seal*](../docs/ids.md#sealing-ahead) their IDs, which stores them for good. In a rush this long, sealing shares the disk with the writes.

Each column is one run of build `7b53e56`, on nine separate 4-core virtual machines with the reference disk modelled. Gateways sent single HTTP writes from [three or five more machines](../docs/scenarios.md#a-running-cluster-from-several-machines), each with one proxy.
Five minutes at 25,000 a second followed the rush. Every answer was checked, and neither run broke a promise.

| Figure | Random payloads | JSON transfers |
| --- | --- | --- |
| Stored bytes a record | 239 | 126 |
| Goodput | **38,646** | **61,018** |
| First and worst minutes | 41,033 and 35,875 | 57,228 and 51,786 |
| Acknowledgement p50 and p99, ms | 75 and **111** | 83 and **246** |
| Light gateways' first tries | 0.999 | 0.916 |
| Attempts that timed out, a second | 0.3 | 4,539 |
| Leader changes | 0 | 1, which the operator asked for |
| Largest log | 1.13 GiB | 1.13 GiB |
| Peak memory | 613 MiB | 803 MiB |
| Writes in the outboxes when the rush ended | 123 million | 70 million |
| Time to empty the outboxes, extrapolated from five minutes | 150 minutes | 34 minutes |

The JSON run was disturbed. Its hosts withheld 14 to 20% of three validators' CPU time, and at moments 60%, so the leader was moved to a quiet machine after four minutes. A fault in the lab's proxy, since mended, made requests time out all through the run.
Three validators on one quiet 8-core machine took 65,000 JSON transfers a second while sealing, at a p99 of 104 to 113 ms, in a rush of 100 s over gRPC (build `b714898`).

A record needs its stored bytes and 24 more for its sealed ID. So the disk's limit is 43,900 a second for random payloads and 77,000 for JSON, and the runs reached 88% and 79% of that. Syncs take most of the rest.
**With records that do not compress, this is under the 40,000 a second that the month-end calls for.** Release 0.1.0 had 38,869 at a p99 of 110 ms, on a modelled disk that did not charge for reads.

### A retention that outlasts the rush

Sealing waits for the end of a rush that is shorter than about a minute, and of any rush if the retention is at least 128 GiB or six hours. **Choose such a retention if you have the disk space.** Forty minutes were not measured with one.

`retained-rush.yaml` fills a retention of 512 MiB and then plays a rush of 30 s. These are medians of three alternating runs, with the worst in brackets. Five validators of build `e0820b0` shared one 8-core machine, and gateways used gRPC.

| Retention | Goodput | p99, ms |
| --- | --- | --- |
| Full | 42,533 (41,823) | 104 (116) |
| None | 41,022 (39,307) | 117 (119) |

## Beyond month-end

Each row is one run at 90,000 writes a second, of the scenario that it names, or else of `month-end` with that change and no resends or lookups. The figures leave out the first 4 s of the rush.

| Scenario, and seed | What is measured | Goodput | p99, ms | Also |
| --- | --- | --- | --- | --- |
| 9301 | 12 s with four followers killed | 41,255 | 108 | 95% of the rate before |
| 9302 | 12 s with four followers 100 times slower | 41,375 | 103 | 96% of the rate before |
| `power-cut`, 9261 | 15 s, from 10 s after all nine get their power back | 42,866 | 102 | Commits resume within 2 s, and reach 90% of their rate after 3 s. Light first tries are 0.54 for 10 s, and then 0.92 |
| `ed25519`, 9305 | 12 s with real signatures | 42,789 | 95 | The first 4 s have a p99 of 385 ms, and light first tries of 0.91 |
| 9306 | 15 s with a million gateways just registered, and 35,000 writing | 40,022 | 124 | 703 MiB of memory |
| 9307 | 12 s with 80 ms between validators | 43,481 | 254 | Light first tries are 0.93 in the first 4 s |

## Every operation

From `go run ./test/timings`: three validators on the same kind of machine, with Ed25519, real syncs and no TLS. Each cell is the median of at least three runs.
HTTP and gRPC are single calls to one validator, with writes signed beforehand and JSON read by encoding/json. The command line includes starting it.

| Operation | HTTP | gRPC | Go client, HTTP | Go client, gRPC | Command line |
| --- | ---: | ---: | ---: | ---: | ---: |
| Status | 0.33 ms | | 0.34 ms | | 17 ms |
| Look up 1 record of 160 B | 0.64 ms | 0.73 ms | 0.85 ms | 0.94 ms | 19 ms |
| Look up 1 record of 256 KiB | 5.55 ms | 1.86 ms | 1.74 ms | 2.03 ms | 23 ms |
| Read 100 records of 160 B | 1.84 ms | 1.03 ms | 1.29 ms | 1.29 ms | 18 ms |
| Read 100,000 records of 160 B | 854 ms | 166 ms | 301 ms | 172 ms | 251 ms |
| Read 200 records of 256 KiB | 853 ms | 169 ms | 257 ms | 172 ms | 303 ms |
| Tail through 100 records of 160 B | 2.39 ms | 2.13 ms | 2.33 ms | 3.16 ms | 20 ms |
| Tail through 100,000 records of 160 B | 757 ms | 82 ms | 221 ms | 109 ms | 314 ms |
| Tail through 200 records of 256 KiB | 726 ms | 81 ms | 107 ms | 85 ms | 262 ms |
| Read 100 records of 160 B from a time | 1.45 ms | 0.92 ms | 1.16 ms | 1.17 ms | 19 ms |
| Read 100,000 records of 160 B from a time | 854 ms | 146 ms | 340 ms | 186 ms | 365 ms |
| Read a gateway's 100 records of 160 B, after 100,000 others | 3.44 ms | 2.83 ms | 2.93 ms | 2.67 ms | 22 ms |
| Read a gateway's 100,000 records of 160 B | 950 ms | 144 ms | 337 ms | 171 ms | 379 ms |
| Tail through 100 records of 160 B from a time | 2.12 ms | 2.05 ms | 2.08 ms | 2.94 ms | 21 ms |
| Tail through 100,000 records of 160 B from a time | 904 ms | 96 ms | 275 ms | 135 ms | 365 ms |
| Tail through a gateway's 100 records of 160 B, after 100,000 others | 5.23 ms | 3.82 ms | 4.61 ms | 4.17 ms | 23 ms |
| Tail through a gateway's 100,000 records of 160 B | 840 ms | 107 ms | 239 ms | 110 ms | 323 ms |
| From a backup: 100 records of 160 B from a time | | | | | 24 ms |
| From a backup: 100,000 records of 160 B from a time | | | | | 150 ms |
| From a backup: a gateway's 100 records of 160 B, after 100,000 others | | | | | 25 ms |
| From a backup: a gateway's 100,000 records of 160 B | | | | | 165 ms |
| From a backup: 1 record by its ID | | | | | 29 ms |
| Back up 100,300 records, 65 MiB | | | | | 89 ms |
| Back up with nothing new | | | | | 51 ms |
| Verify that backup | | | | | 1.33 s |
| Restore that backup | | | | | 130 ms |
| Compare the validators | | | | | 836 ms |
| Write 1 record of 160 B | 1.43 ms | 1.60 ms | 2.00 ms | 1.97 ms | 25 ms |
| Write 1 record of 256 KiB | 3.39 ms | 3.58 ms | 6.68 ms | 5.94 ms | 35 ms |
| Write 100 records of 160 B | 5.75 ms | 5.20 ms | 7.75 ms | 7.71 ms | 32 ms |
| Write 100,000 records of 160 B | | | 1.01 s | 908 ms | 1.02 s |
| Write 200 records of 256 KiB | | | 95 ms | 127 ms | 354 ms |
| Import 35,000 gateways | | | | | 1.25 s |
| Import 10 gateways more | | | | | 24 ms |

## Batched writes on nine machines

Each validator had an 8-core virtual machine and its bare disk, and three more machines made the load.

[`steady.yaml`](../scenarios/steady.yaml) offers 610,000 a second for 20 s, after 3 s that are not counted. Each run of build `7b53e56` began with a new log. No promise broke, but tails fell behind the retention, so a part left up to 5 million records unchecked.

| Run | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Goodput a second | 572,052 | 519,523 | 532,770 | 563,344 | 558,136 |
| p99 of the slowest part, ms | 133 | 244 | 188 | 168 | 174 |

At that rate every follower receives about 150 MB/s and passes on nearly as much, so the slowest machine's link is full. On a faster network the next limit is the leader's one loop, near 900,000 writes a second. [The journal](hot-path.md#what-stops-nine-machines) has the trials that show this.

Batched throughput across distant sites has not been measured.

## Comparison: slow syncs

Each sync takes 50 ms, with no limit on bytes.

| Writes | System and mode | Batch × window | Records a second | p99, ms | CPU, µs a record |
| --- | --- | --- | --- | --- | --- |
| Single | Weir, gRPC stream | 1 × 16,384 | **127,700** (114,600) | 213 (230) | 37 (37) |
| | Weir, gRPC stream | 1 × 8,192 | 79,600 (77,700) | 156 (165) | 47 (47) |
| | etcd put, which also refused 6,900 a second | 1 × 8,192 | 16,800 (16,600) | 730 (766) | 283 (288) |
| | NATS publish | 1 × 8,192 | 6,500 (6,100) | 1,445 (1,550) | 96 (110) |
| Batched | Weir, gRPC stream | 128 × 192 | **230,800** (225,200) | 168 (173) | 18 (19) |
| | etcd transaction | 128 × 192 | 63,400 (62,900) | 676 (686) | 69 (70) |
| | etcd transaction | 1,000 × 64 | 62,300 (51,800) | 1,790 (2,137) | 74 (95) |
| | NATS atomic batch | 1,000 × 16 | 9,800 (9,800) | 2,582 (2,669) | 68 (69) |
| Packed | etcd | 1,000 × 64 | 97,300 (94,300) | 1,496 (1,538) | 11 (11) |

## Comparison: slowed disks

Each sync takes 2 ms, plus its bytes at 11 MiB/s. Both peers write a record twice, to a log and then to a store, which caps them near 23,000 a second here. Weir writes it once.

| Writes | System and mode | Batch × window | Records a second | p99, ms | CPU, µs a record |
| --- | --- | --- | --- | --- | --- |
| Single | Weir, gRPC stream | 1 × 2,048 | **40,600** (40,500) | 62 (63) | 72 (73) |
| | NATS publish | 1 × 2,048 | 12,900 (12,700) | 791 (827) | 94 (100) |
| Batched | Weir, gRPC stream | 128 × 16 | **42,000** (41,900) | 57 (59) | 38 (40) |
| | etcd transaction | 128 × 32 | 15,400 (15,200) | 879 (893) | 80 (86) |
| Packed | etcd | 128 × 32 | 20,200 (20,000) | 405 (429) | 33 (33) |
| | NATS | 1,000 × 12 | 23,600 (23,000) | 1,308 (1,311) | 13 (13) |

Single etcd puts and NATS's atomic batches were not run on this disk. An earlier sweep had both under 14,000 a second.

## Comparison: bare disks

The five servers share the machine's one disk, and no network lies between them.

| Writes | System and mode | Batch × window | Records a second | p99, ms | CPU, µs a record |
| --- | --- | --- | --- | --- | --- |
| Single | Weir, gRPC stream | 1 × 2,048 | **143,100** (142,300) | 42 (42) | 69 (69) |
| | Weir, HTTP | 1 × 1,536 | 123,000 (100,200) | 39 (42) | 132 (138) |
| | etcd put | 1 × 3,072 | 48,900 (48,300) | 120 (153) | 300 (318) |
| | NATS publish | 1 × 1,024 | 36,600 (33,500) | 59 (62) | 132 (144) |
| Batched | Weir, gRPC stream | 100 × 128 | **553,300** (529,600) | 38 (43) | 18 (18) |
| | etcd transaction | 128 × 24 | 107,500 (105,900) | 92 (106) | 77 (79) |
| | NATS atomic batch | 250 × 16 | 69,200 (68,900) | 81 (86) | 71 (73) |
| Packed | etcd | 128 × 32 | 351,400 (336,800) | 39 (39) | 19 (19) |
| | NATS | 1,000 × 8 | 404,000 (340,700) | 39 (51) | 9 (10) |

## Comparison: single HTTP writes on separate machines

Here each of five servers had a 4-core virtual machine to itself, with its bare disk. The systems' runs alternated on build `63343d6`, and measured 6 s each. Each system is shown at the better of two windows. Weir's rate is 1.9 times NATS's, and 2.0 times etcd's.

| System and mode | Batch × window | Records a second | p99, ms | CPU, µs a record |
| --- | --- | --- | --- | --- |
| Weir, HTTP | 1 × 1,536 | **63,800** (61,600) | 62 (64) | 79 (83) |
| NATS publish | 1 × 4,096 | 34,200 (32,300) | 177 (187) | 114 (121) |
| etcd put, which also refused 8,100 a second | 1 × 3,072 | 31,200 (26,100) | 421 (422) | 324 (335) |

The driver limits Weir's rate. One request for each write makes many packets, and the driver's network tunnel used 94% of a core, while the busiest server used 1.4 of its four.
