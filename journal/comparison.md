# Giving the peers a fair run

A ratio is only as good as the effort spent on the other side. This is what was tried for each system. Unless marked, a figure is one run of 4 or 5 s,
in thousands of records a second, with the p99 in ms in brackets. "128 × 24" is the batch and the window. Servers had 4 cores, on separate virtual machines.

Weir's final runs were built from `git archive 2c3087c`. Its tuning runs used earlier builds.

## The driver

- **One blocking call a request, on its own goroutine,** for all three. Callbacks would be cheaper, but each client would then need its own window and timeouts.
  The driver used at most 5.4 of its 8 cores in a final run, and at most 3.2 for a peer in a closed loop.
- **A closed loop retries refusals, and counts them in the wait.** Otherwise Weir could buy a low p99 by refusing.
- **The machines follow a schedule by the clock.** An agent on each would waste less time between runs, but would be a remote shell to secure.
- **Bodies follow from IDs,** so the check compares every byte without keeping a copy.

## NATS, bare disks

| Tried | Result |
| --- | --- |
| Publish to the leader, windows 256, 1,024, 4,096, 8,192 | 18 (26), 27 (68), 29 (212), 24 (441). Over three runs 1,024 and 4,096 tied at 32 |
| Publish to every server, 1,024 and 4,096 | 24 (77), 28 (196), with a quarter more CPU |
| Atomic batches, 250 × 16, 1,000 × 4, × 16, × 40 | 66 (79), 60 (106), 55 (390), 58 (1,130) |
| Fast-ingest batches, 1,000 × 4, × 8 | 29 (161), 36 (272) |
| Packed, 128 × 16, × 64, 1,000 × 8, × 32 | 134 (25), 237 (57), 255 (44), 253 (280) |
| `GOGC=400` | No gain: publish 27, atomic 58, packed 250 |

The driver sends what `PublishAsync` sends, without that call's own window. Stream and subject have one-letter names, and an ID is 22 characters.

## etcd, bare disks, all with `GOGC=400`

| Tried | Result |
| --- | --- |
| Puts to the leader, 512, 2,048, 4,096 | 11 (121), 16 (225), 17 (470) |
| Puts to every member, 1,024, 2,048, 4,096 | 22 (83), 26 (208), 29 (358), with refusals at 4,096 |
| The same with backend batches of 100,000 or 500 ms, 2,048 and 3,072 | 34 (133), 42 (200). Kept, though later series gave only 26 and 35 |
| Transactions to the leader, 128 × 16, × 64, 1,000 × 4, × 16 | 56 (92), 57 (288), 53 (157), 64 (533) |
| To every member, 128 × 24, × 64, 500 × 12, × 32 | 64 (118), 70 (900), 79 (266), 66 (1,664). 500 × 12 did not repeat: 47 over three runs |
| With the larger backend batches, 128 × 24, × 48, 500 × 12 | 71 (120), 63 (488), 44 (787): no clear gain |
| Packed, to the leader 128 × 32, 1,000 × 16; to all 128 × 64, 1,000 × 12 | 156 (47), 158 (188); 152 (89), 157 (169). The final series, 128 × 32 to all, gave only 120 |

The first guess, that the leader is the best way in, was wrong for puts: spreading the gRPC work gave 60% more.
Transactions at 128 × 24 had a p99 of 120 ms in one series, at 69, and 308 ms in the other, at 72. Weir's 67 ms is below both.

## Slowed disks

| Tried | Result |
| --- | --- |
| NATS publish, 512, 2,048, 4,096 | 9.1, 12.3, 12.6 |
| NATS atomic, 250 × 8, 1,000 × 4 | 12.5, 12.5 |
| NATS packed, 128 × 16, × 64, 1,000 × 4, × 12, 3,000 × 4 | 19.1, 18.1, 17.8, 20.0, 18.8 |
| etcd put, 1,024, 3,072 | 11.4, 13.7 |
| etcd transactions, 128 × 32, 1,000 × 8 | 16.1, 16.2; with larger backend batches 18.2, 17.4, but 14.5 over three runs of 15 s |
| etcd packed, 128 × 32, 1,000 × 8 | 19.5, 17.4 |

The defaults would thus have served etcd's transactions as well. Against 18.2, Weir's ratio is 2.2 and not 2.8.
Packed NATS's best, 22.6, has a p99 of 1.3 s, so a client with a 1 s timeout would not get it. It is still the figure compared with.
NATS calls `pwrite` for each message, and trapping that would slow it, so it is charged for its files' growth. Weir and etcd pay for the trap.

## Weir

| Tried, on five | Result |
| --- | --- |
| 100 × 64, × 128, 250 × 48, 500 × 24 | 325 (39), 353 (67), 281 (90), 304 (72). The final series was slower: 245 and 296 |
| 500 × 32, × 128, on an early build | 239 (135), 256 (422), with many `over_share` refusals |
| 500 × 32 to the leader alone, early build | 206 (234) |
| HTTP, 1,024 and 2,048 | 65 (30), 68 (85) |

An HTTP rush with no window failed: under 50 writes a second, with all the driver's 8 cores busy and the validators at 0.3 of a core.
Our reading is that each timeout closes a connection and each new request dials one, so that it never recovers. A window of 4,096 avoids that, but then the driver sheds most of the excess.

## Left undone

- etcd's unlimited rush was never read back. The plan now allows five minutes for it, which has not been run.
- etcd's single puts were not offered at 90,000 a second without a window.
- Only the four main bare-disk modes alternated with Weir. The shipped plans alternate them all.

## Single HTTP writes, twice

An early build of 0.2.0 gave 78,900 a second on five machines against NATS's 37,000, and 69,100 on nine against etcd's 32,800, in three alternating runs of 4 to 6 s.
Commit `7b53e56`, on other machines, gave 38,900 against 31,900, and 37,100 against 26,800. We suspected a regression, and alternated three builds on the five:

| Build | Records a second |
| --- | --- |
| Release 0.1.0 | 50,774 and 48,485 |
| `5cbf444` | 51,973 and 48,524 |
| `7b53e56` | 51,638, 49,610 and 49,686 |

So it is no regression that these machines can show. The driver's tunnel used 92% of a core with each build. A driver spread over several machines would settle the ratio.

With [single writes in rounds](single-writes-in-rounds.md), five machines gave 63,778 against NATS's 34,157 and etcd's 31,158. The tunnel is still the limit. At a window of 4,096 Weir fell to 51,219, with a p99 of 585 ms, and three writes timed out in one run. One run of NATS reached 47,761.

## Syncs of 50 ms

This sweep chose the windows of `plans/one-machine.yaml`. It ran five servers on one busy machine, for 3 s a setting, so only the order of its figures means anything.

| Tried | Result |
| --- | --- |
| etcd put, 2,048, 4,096, 8,192, 16,384 | 6.3, 10.2, 12.2, 6.2, with refusals from 8,192. Larger backend batches gained nothing |
| etcd transactions, 128 × 64, × 192, × 512, × 1,024, 1,000 × 32, × 128 | 22, 26, 24, 23, 34, 37 |
| etcd packed, 128 × 256, 1,000 × 64 | 75, 92 |
| NATS publish, 1,024, 2,048, 8,192, 16,384 | 4.2, 6.3, 8.2, 7.6 |
| NATS atomic, 128 × 16, 250 × 48, 1,000 × 16; fast-ingest, 1,000 × 8 | 5.5, 6.2, 9.0; 2.7 |
| NATS packed, 1,000 × 16, × 64 | 29, 24. It is far behind packed etcd, so the plan leaves it out |

## Release 0.1.0 on separate machines

Each server had a virtual machine to itself. A cell is the median of three runs, with the worst in brackets.

### Bare disks

The loop is closed: the driver keeps a window of requests in flight. CPU is that of all the servers' processes together.

**Five replicas** (`plans/bare-5.yaml`), which is the most that a NATS stream can have:

| Writes | System and mode | Batch × window | Records a second | p99, ms | CPU, µs a record |
| --- | --- | --- | --- | --- | --- |
| Single | NATS publish | 1 × 1,024 | 32,400 (30,500) | 55 (55) | 119 (123) |
| | Weir, gRPC stream | 1 × 2,048 | 112,200 (96,200) | 31 (35) | 52 (56) |
| | Weir, gRPC stream | 1 × 8,192 | 189,500 (186,000) | 83 (84) | 35 (35) |
| | Weir, HTTP | 1 × 1,024 | 58,500 (52,100) | 60 (116) | 105 (112) |
| Batched | NATS atomic batch | 250 × 16 | 56,600 (44,800) | 103 (138) | 84 (94) |
| | Weir, gRPC stream | 100 × 64 | 244,800 (214,600) | 42 (49) | 24 (25) |
| | Weir, gRPC stream | 100 × 128 | 295,900 (268,400) | 83 (85) | 22 (23) |
| Packed | NATS | 1,000 × 8 | 269,800 (269,500) | 41 (49) | 11 (12) |

Weir's peak is 10% above packed NATS's, at twice its p99. At the same p99 it is 9% below. Packed NATS checks one ID for 1,000 records, and no signature.

**Nine replicas** (`plans/bare-9.yaml`):

| Writes | System and mode | Batch × window | Records a second | p99, ms | CPU, µs a record |
| --- | --- | --- | --- | --- | --- |
| Single | etcd put | 1 × 3,072 | 34,600 (32,600) | 188 (191) | 398 (407) |
| | Weir, gRPC stream | 1 × 8,192 | 158,000 (150,400) | 106 (119) | 57 (57) |
| | Weir, HTTP | 1 × 2,048 | 56,300 (48,300) | 73 (262) | 156 (171) |
| Batched | etcd transaction | 128 × 24 | 71,700 (70,000) | 308 (419) | 143 (150) |
| | Weir, gRPC stream | 100 × 128 | 304,000 (304,000) | 67 (68) | 28 (28) |
| Packed | etcd | 128 × 32 | 119,700 (69,500) | 69 (95) | 55 (65) |

### Slowed disks

Each sync takes 2 ms, plus its bytes at 11 MiB/s (`plans/slow-5.yaml` and `plans/slow-9.yaml`). The delay comes from outside the servers, and Weir's own disk model is off.
The rush offers 90,000 records a second. Goodput counts those acknowledged within a second of being due.

| System and mode | Best closed loop, a second | Rush, client keeps a window | Rush, client limits nothing | p99 in the rush, ms |
| --- | --- | --- | --- | --- |
| NATS × 5, publish | 12,900 (10,700) | 10,700 (9,500) | **0** (0) | 766 (814) |
| NATS × 5, packed | 22,600 (22,500) | 16,400 (14,700) | | 842 (853) |
| Weir × 5, gRPC stream, single writes | | | **40,300** (40,200) | 98 (98) |
| Weir × 5, HTTP | | 39,800 (39,600) | | 330 (343) |
| etcd × 9, put | 13,400 (13,300) | 13,600 (13,400) | | 392 (514) |
| etcd × 9, transaction | 14,500 (13,800) | | **0** (0) | |
| etcd × 9, packed | 19,400 (19,300) | 19,600 (19,300) | | 391 (397) |
| Weir × 9, gRPC stream, single writes | | | **40,100** (39,900) | 106 (112) |
| Weir × 9, HTTP | | 39,600 (39,100) | | 363 (390) |

- Both peers write a record twice, to a log and then to a store, which caps them near 23,000 a second here. Packed NATS is at that cap.
  Weir writes it once, with a few bytes of framing, so it cannot quite double that figure.
- With no window, NATS stored 440,000 to 514,000 records a run after their clients had given up. etcd could not be read back in the 70 to 80 s left after the load,
  so those three runs are the only unchecked ones on this page.
- On streams, Weir refused the excess and no write timed out. The HTTP rows needed a window of 4,096, so the driver dropped most of the excess itself, and under 30 writes a second timed out.
  With no window this driver spends all its cores on opening connections, and gets under 50 writes a second through. For a rush over HTTP, see [performance](../docs/performance.md).

### Method

| | |
| --- | --- |
| Machines | 4 cores (AMD EPYC) and 16 GiB for each server, and 8 cores for the driver. Five disks that we probed took 165 to 280 MB/s in synced 2 MiB appends |
| A record | A 16-byte ID and 234 incompressible bytes. For Weir, 64 of those are the signature |
| Weir | Commit `9bed154` for gRPC streams on slowed disks, and `2c3087c` for every other row. Default settings, synthetic signatures, 1,000 gateways, TLS between validators. The driver writes to every validator |
| NATS | Server 2.15.3 and nats.go 1.56.0. One file stream, `sync_interval: always`, and `Nats-Msg-Id` on every message. Four connections to the leader |
| etcd | Server and client 3.7.5, `GOGC=400`, and a key for each record. The driver writes to every member. The bare puts and the slow transactions also have larger backend batches |
| Build | Go 1.26.8. The peers come from their makers' modules, with shared libraries such as gRPC at Weir's versions |
| A run | An empty cluster, 1 or 2 s of warm-up, then 8 to 15 s measured |
| The check | Every record is read back. A commit must be there once, unaltered and at the place acknowledged, and a refused record must be absent. No run found a fault |

The peers' modes, batches and windows are the best of a sweep, which is above.
NATS publish and packed, and etcd put and transaction, ran in two series on bare disks, one of them alternating with Weir. The tables give the faster series.
On slowed disks, Weir's stream runs alternated with a second series of NATS publish (11,200) and etcd transactions (14,000), on other machines of the same size. The table keeps the peers' faster series there too.
The peers' other rows come from the same machines as Weir's, up to 40 minutes before.

- **The machines are noisy.** They share hosts, and their traffic passes through tunnels that use their cores. etcd put gave 26,000 and 34,600 in its two series,
  and 42,400 in one short trial. Against the best single figure that each peer ever gave, the aims on streams still hold, except that packed etcd (157,800) is then beaten 1.9 times, and packed NATS (311,000) is ahead.
  Do not read anything into a difference of under a quarter.

## Release 0.3.0 on one machine

A cell is the median of three runs, with the worst in brackets. CPU is that of all five servers together.

### Slowed disks

Each sync takes 2 ms, plus its bytes at 11 MiB/s. Both peers write a record twice, to a log and then to a store. Weir writes it once.

| Writes | System and mode | Batch × window | Records a second | p99, ms | CPU, µs a record |
| --- | --- | --- | --- | --- | --- |
| Single | Weir, gRPC stream | 1 × 2,048 | 41,857 (41,792) | 64 (67) | 82 (98) |
| | NATS publish | 1 × 2,048 | 9,741 (9,593) | 816 (836) | 158 (161) |
| Batched | Weir, gRPC stream | 128 × 16 | 42,573 (42,317) | 56 (56) | 32 (32) |
| | etcd transaction | 128 × 32 | 17,331 (16,768) | 851 (860) | 87 (91) |

### Bare disks

The five servers share the machine's one disk, and no network lies between them.

| Writes | System and mode | Batch × window | Records a second | p99, ms | CPU, µs a record |
| --- | --- | --- | --- | --- | --- |
| Single | Weir, gRPC stream | 1 × 2,048 | 144,544 (105,278) | 43 (56) | 71 (79) |
| | Weir, HTTP | 1 × 1,536 | 153,264 (144,643) | 28 (31) | 67 (73) |
| | etcd put, which also refused 0 (157) a second | 1 × 3,072 | 59,802 (57,983) | 101 (110) | 294 (312) |
| | NATS publish | 1 × 1,024 | 28,394 (27,139) | 64 (72) | 216 (223) |
| Batched | Weir, gRPC stream | 100 × 128 | 488,433 (485,300) | 44 (46) | 22 (23) |
| | etcd transaction | 128 × 24 | 130,517 (128,981) | 80 (90) | 80 (81) |

### Method

`compare/` reruns everything. The tables above are ten of the loads in this plan:

```sh
cd compare && ./build ../bin && ../bin/compare local plans/one-machine.yaml --servers 5
```

| | |
| --- | --- |
| Machine | One 32-core AMD EPYC virtual machine, of which the driver used at most 12 cores |
| A record | A 16-byte ID and 234 incompressible bytes. For Weir, 64 of those are the signature |
| Weir | Release 0.3.0 (`d2ce9ef`). Default settings, synthetic signatures, 1,000 gateways, TLS between validators. The driver writes to every validator |
| NATS | Server 2.15.3 and nats.go 1.56.0. One file stream, `sync_interval: always`, and `Nats-Msg-Id` on every message. Four connections to the leader |
| etcd | Server and client 3.7.5, `GOGC=400`, and a key for each record. The driver writes to every member. The bare puts and the slow transactions also have larger backend batches |
| Build | The peers come from their makers' modules, with shared libraries such as gRPC at Weir's versions |
| A run | An empty cluster, 1 or 2 s of warm-up, then 3 to 5 s measured. The systems ran in turn |
| The check | Every record is read back. A commit must be there once, unaltered and at the place acknowledged, and a refused record must be absent. No run found a fault |

**Some modes were left out.** NATS's atomic batches, and single etcd puts on the slowed disk, were the slower choices in earlier runs.

**The slow disks are a model.** The delay comes from outside the servers, and Weir's own disk model is off. It charges for the bytes that each sync covers, and skips the real sync. No power cut was tried on any peer.

## Release 0.5.0 on one machine

The build is `31ac27b1`, and the method is that of 0.3.0. Five modes on bare disks got a larger window too, since the first ones were chosen on four cores. That gained the peers 5% to 14%, and Weir a half. The plan's syncs of 50 ms were not run.

A cell is records a second, with the p99 in ms in brackets. Every run was read back with no fault.

| Disk | System and mode | Batch × window | First run | Second | Third | Median CPU, µs a record |
| --- | --- | --- | --- | --- | --- | --- |
| Slowed | Weir, gRPC stream | 1 × 2,048 | 41,644 (64) | 41,940 (62) | 41,820 (63) | 44 |
| Slowed | NATS publish | 1 × 2,048 | 12,117 (828) | 11,944 (823) | 11,693 (824) | 106 |
| Slowed | Weir, gRPC stream | 128 × 16 | 42,342 (61) | 42,650 (57) | 42,778 (57) | 26 |
| Slowed | etcd transaction | 128 × 32 | 16,922 (875) | 16,691 (863) | 15,821 (902) | 75 |
| Slowed | etcd, packed | 128 × 32 | 20,506 (419) | 20,173 (355) | 20,480 (321) | 31 |
| Slowed | NATS, packed | 1,000 × 12 | 22,400 (1,277) | 22,000 (1,361) | 25,400 (1,326) | 13 |
| Bare | Weir, gRPC stream | 1 × 2,048 | 161,502 (35) | 168,048 (33) | 143,120 (36) | 67 |
| Bare | Weir, HTTP | 1 × 1,536 | 155,297 (25) | 152,143 (26) | 133,788 (29) | 66 |
| Bare | etcd put | 1 × 3,072 | 51,929 (117) | 52,377 (131) | 48,331 (149) | 293 |
| Bare | NATS publish | 1 × 1,024 | 36,408 (53) | 35,330 (50) | 33,972 (59) | 137 |
| Bare | NATS publish | 1 × 4,096 | 37,044 (140) | 39,169 (141) | 29,910 (290) | 133 |
| Bare | Weir, gRPC stream | 100 × 128 | 588,567 (38) | 1,034,233 (30) | 807,800 (50) | 16 |
| Bare | Weir, gRPC stream | 500 × 64 | 724,581 (75) | 1,236,891 (79) | 1,230,333 (65) | 13 |
| Bare | etcd transaction | 128 × 24 | 111,915 (82) | 114,731 (76) | 108,544 (97) | 74 |
| Bare | etcd transaction | 500 × 24 | 121,667 (214) | 127,667 (188) | 124,333 (215) | 56 |
| Bare | NATS atomic batch | 250 × 16 | 83,250 (67) | 73,917 (72) | 74,917 (79) | 66 |
| Bare | etcd, packed | 128 × 32 | 358,528 (41) | 348,843 (41) | 340,608 (47) | 18 |
| Bare | etcd, packed | 1,000 × 16 | 219,000 (202) | 390,333 (191) | 500,000 (157) | 18 |
| Bare | NATS, packed | 1,000 × 8 | 456,667 (35) | 420,333 (38) | 384,000 (37) | 8 |
| Bare | NATS, packed | 1,000 × 32 | 477,333 (94) | 502,000 (84) | 426,667 (108) | 8 |

We aimed at twice the best peer. The medians meet that, except against packed NATS on slowed disks, where Weir leads by 1.9 times and is near the disk's limit. On bare disks, Weir's worst run at 500 × 64 is only 1.4 times the best of packed NATS. At that window it also refused 700 to 9,100 writes a second, which the driver sent again.
