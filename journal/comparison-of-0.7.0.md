# The rush on Kafka, NATS, etcd and release 0.7.0

The aim was twice any peer's goodput in a rush, at a p99 under 100 ms. **It is missed against Kafka,** which Weir leads by 1.55 times on disks of 11 MiB/s and 1.74 times on disks of 125 MiB/s, with an Ed25519 signature on each record. Against the best of NATS and etcd, Weir leads by 2.8 and 2.2 times. [The earlier comparisons](comparison.md) describe the driver.

On the slow disk Weir stores 94% of the 46,100 records a second that the disk holds, so no tuning can double Kafka there. On the fast one it is short of cores: the servers use 5.8 of 8, and the driver 0.8. Kafka uses 1.1, and 6.4 µs a record against Weir's 18.7, or 11.1 with synthetic signatures. With more cores the ratio might be higher, but that was not measured.

## Conditions

- Five servers and the driver shared 8 cores of a 32-core Intel Xeon virtual machine (family 6, model 207, with AVX-512 IFMA). Other work kept the remaining cores full, at a load average of 50 to 300.
- Data was in memory, behind the driver's disk model: 2 ms a sync, plus its bytes at 11 or 125 MiB/s. No real disk, network or power cut was tried.
- The rush offers 90,000 records a second on the slow disk, and 800,000 on the fast one. With a window the driver drops the excess, which is a peer's best case: a stall then delays only the requests in flight. With none, the servers get everything.
- Weir is `5058cfa3`, on gRPC streams with default settings. The driver has no mode for bundles.
- NATS 2.15.3 and etcd 3.7.5 are set up as before: `sync_interval: always` and four connections to the leader, and `GOGC=400` and a connection to every member.
- Kafka is 4.4.0 on OpenJDK 17, with a heap of 2 GiB and franz-go 1.22.3 as its client. It was compiled from its source, without OAuth and with older or simpler libraries for logging, JSON and groups. Its write path was unchanged. An official binary was not tried.
- Kafka has one partition on five replicas, `log.flush.interval.messages=1`, `min.insync.replicas=3`, no unclean elections, and idempotent producers with `acks=all`. It waits for all five replicas, where the others wait for three. Its manual advises against syncing, which is what gives it the same durability here.

Every cell below is records a second. In brackets are the p99 in ms, and the cores of the 8 that the host withheld. Every run was read back whole, and no log contradicted an answer.

## The published runs

The systems ran in turn. A load measures 8 s, or 4 s with no window, after 2 s of warming up, or 15 s for Kafka's first. `compare/plans/rush.yaml` has the published loads.

### First series

| MiB/s | System | Batch × window | First run | Second | Third |
| --- | --- | --- | --- | --- | --- |
| 11 | Weir, Ed25519 | 128 × 20 | 43,792 (69; 0.0) | 43,728 (69; 0.0) | 43,664 (69; 0.1) |
| 11 | Weir, Ed25519 | 128, no window | 44,472 (89; 0.0) | 44,466 (95; 0.0) | 44,518 (101; 0.0) |
| 11 | Weir, synthetic | 128 × 20 | 43,712 (70; 0.0) | 43,600 (70; 0.0) | 43,744 (69; 0.0) |
| 11 | Kafka | 800 × 2 | 22,500 (69; 0.0) | 22,500 (66; 0.0) | 22,500 (67; 0.0) |
| 11 | Kafka | 1,000 × 2 | 27,500 (80; 0.0) | 27,250 (79; 0.0) | 27,250 (79; 0.0) |
| 11 | Kafka | 1,000, no window | 0 (none; 0.0) | 0 (none; 0.0) | 0 (none; 0.0) |
| 11 | Kafka, cheap syncs | 800 × 2 | 29,100 (61; 0.0) | 29,500 (61; 0.0) | 29,200 (60; 0.0) |
| 11 | Kafka, cheap syncs | 1,100 × 2 | 29,975 (70; 0.0) | 29,838 (74; 0.0) | 27,500 (116; 0.0) |
| 11 | etcd txn, small commits | 128 × 4 | 12,688 (60; 0.0) | 12,624 (61; 0.0) | 12,752 (60; 0.0) |
| 11 | etcd txn, small commits | 128, no window | 0 (none; 0.0) | 0 (none; 0.0) | 0 (none; 0.0) |
| 11 | etcd packed, small commits | 128 × 4 | 12,128 (53; 0.0) | 12,256 (55; 0.1) | 12,256 (54; 0.0) |
| 11 | etcd packed, small commits | 128 × 8 | 15,616 (73; 0.0) | 15,360 (74; 0.6) | 15,680 (76; 0.0) |
| 11 | NATS atomic | 128 × 2 | 8,512 (725; 0.0) | 8,512 (725; 0.1) | 8,512 (725; 0.1) |
| 11 | NATS packed | 150 × 2 | 13,106 (762; 0.0) | 13,350 (763; 0.1) | 13,762 (763; 0.0) |
| 11 | NATS packed | 128, no window | 0 (none; 0.0) | 0 (none; 0.0) | 0 (none; 0.0) |
| 125 | Weir, Ed25519 | 500 × 16 | 296,375 (39; 0.0) | 298,000 (40; 0.0) | 303,688 (37; 0.0) |
| 125 | Weir, Ed25519 | 500 × 28 | 342,875 (58; 0.0) | 325,188 (65; 0.1) | 336,062 (61; 0.0) |
| 125 | Weir, Ed25519 | 500, no window | 290,960 (803; 0.0) | 332,680 (794; 0.0) | 333,650 (740; 0.0) |
| 125 | Weir, synthetic | 500 × 32 | 419,125 (49; 0.0) | 412,250 (51; 0.4) | 425,500 (49; 0.0) |
| 125 | Kafka | 2,500 × 3 | 146,562 (71; 0.0) | 146,250 (71; 0.2) | 149,375 (70; 0.0) |
| 125 | Kafka | 3,500 × 3 | 168,438 (88; 0.0) | 168,438 (87; 0.0) | 171,500 (83; 0.0) |
| 125 | Kafka, cheap syncs | 3,500 × 3 | 204,312 (72; 0.0) | 192,062 (89; 0.0) | 90,125 (507; 3.9) |
| 125 | etcd txn | 500 × 4 | 68,375 (73; 0.0) | 66,188 (76; 0.0) | 13,188 (707; 5.7) |
| 125 | etcd packed | 1,000 × 4 | 134,250 (91; 0.0) | 134,125 (91; 0.0) | 73,375 (145; 4.6) |
| 125 | NATS atomic | 250 × 4 | 47,094 (85; 0.0) | 46,531 (88; 0.0) | 21,969 (104; 4.5) |
| 125 | NATS packed | 1,000 × 4 | 139,375 (92; 0.0) | 139,125 (92; 0.0) | 104,125 (113; 3.2) |

The host withheld 3 to 6 cores during the last five trials of the third round, which were all peers'. Their worst runs show the host, and their medians are from calm runs.

With no window, each peer went on storing records that had timed out: over 500,000 in the first run of each. On the slow disk Weir refused 45,000 a second and none timed out. On the fast one it kept its goodput but **not its p99, which was 0.8 s**. The eight cores were then nearly full, with the driver's 800,000 records a second on them too. The peers were not run that way there.

### Second series

The first series left Kafka some room under 100 ms, and took NATS over it on the slow disk. So those got other loads, in turn with Weir again. The manual takes these figures where there are two, which are better for Kafka and worse for Weir. The first series alone gives 1.60 and 2.00 times.

| MiB/s | System | Batch × window | First run | Second | Third |
| --- | --- | --- | --- | --- | --- |
| 11 | Weir, Ed25519 | 128 × 20 | 43,344 (71; 1.0) | 43,616 (70; 0.3) | 43,344 (70; 1.1) |
| 11 | Kafka | 1,200 × 2 | 27,900 (98; 0.1) | 28,050 (94; 0.1) | 26,250 (98; 0.9) |
| 11 | NATS atomic | 128 × 1 | 6,304 (19; 0.2) | 6,176 (21; 0.7) | 6,336 (19; 0.1) |
| 11 | NATS packed | 128 × 2 | 13,056 (19; 0.2) | 13,056 (18; 0.7) | 13,056 (18; 0.1) |
| 125 | Weir, Ed25519 | 500 × 28 | 303,188 (72; 0.2) | 334,750 (62; 0.0) | 294,375 (76; 0.2) |
| 125 | Kafka | 3,000 × 4 | 145,875 (121; 1.3) | 157,125 (107; 0.0) | 159,750 (107; 0.0) |
| 125 | Kafka | 3,800 × 3 | 169,575 (94; 0.6) | 173,850 (91; 0.1) | 176,700 (86; 0.0) |

## Tuning

Each figure is one run of 2.5 to 5 s, and the host was often busy.

- **Kafka must get whole batches.** A first client had `linger` at zero and chose producers at random. A request then left in pieces, each with its own syncs, and two producers gave 2,200 to 7,000 a second at p99s of 143 to 176 ms. A request now travels as one batch, and producers take turns. With that and larger batches Kafka is four times faster.
- **Kafka's best is two or three large batches in flight,** on separate producers. The leader syncs one while the followers sync another. A batch of 3,800 is about its default limit of 1 MB, which was not raised.
- **Kafka syncs its log and two indexes for each append,** and the model charges 2 ms for each. "Cheap syncs" charges a third of that, in case a real disk would. Weir then leads by about 1.5 and 1.6 times. The indexes' bytes are free, since they are written through `mmap`.
- **"Large heap"** is the 6 GiB heap and the region size of Kafka's manual, with six network threads. It gained nothing. Compression and several partitions were not tried: the records are random, and the job is one order.
- **etcd's "small commits"** are `--backend-batch-interval=10ms`, and for transactions `--backend-batch-limit=200`. They shorten its p99 on the slow disk. "Large commits" are 500 ms and 100,000, and lengthen it.
- **NATS stalls for 0.7 s on the slow disk,** which is the time to sync 8 MB, and we take it to be a full block of its store. Only the smallest windows keep that under 1% of requests.
- **Ordinary Ed25519 signing made the driver the limit.** It took 4.6 to 5 cores at 90,000 a second, and the rush with no window gave 11,075 or less. With windows, 16 × 128 gave 35,781 (77) and 128 × 16 gave 37,760 (74). The driver now signs as `weir bench` does, and checking costs the same.
- **Single writes with no window overwhelm this driver** on eight shared cores, with the servers nearly idle. A profile had 83% of its time in Go's `runtime.adjustsudogs`, shrinking the stacks of waiting goroutines. So every published load is batched.

| MiB/s | System | Loads |
| --- | --- | --- |
| 11 | Kafka, 1 producer | 256 × 1: 6,861 (46; 1.3)<br>128 × 2: 4,557 (69; 1.6)<br>400 × 1: 8,960 (48; 1.6)<br>256 × 2: 7,270 (79; 2.2) |
| 11 | Kafka, 2 producers | 128 × 2: 7,834 (59; 2.2)<br>256 × 2: 13,210 (46; 2.0)<br>400 × 2: 17,280 (53; 1.2)<br>1,000 × 2: 22,800 (95; 2.3)<br>1,000 × 4: 28,400 (175; 1.9) |
| 11 | Kafka, 2 producers, cheap syncs | 600 × 2: 26,600 (69; 0.2)<br>800 × 2: 29,333 (61; 0.1)<br>1,000 × 2: 26,333 (106; 0.2) |
| 11 | Kafka, 3 producers | 500 × 3: 18,167 (110; 2.5)<br>700 × 3: 21,000 (151; 2.5)<br>1,000 × 2: 22,333 (92; 2.5) |
| 11 | Kafka, 3 producers, cheap syncs | 128 × 3: 13,875 (49; 0.9)<br>256 × 3: 19,456 (63; 1.0)<br>400 × 3: 22,400 (74; 1.2)<br>1,000 × 3: 28,400 (142; 1.1) |
| 11 | Kafka, 4 producers | 128 × 4: 9,114 (87; 1.3)<br>256 × 4: 13,517 (116; 1.5)<br>400 × 4: 19,840 (89; 1.4)<br>1,000 × 8: 27,600 (445; 1.0)<br>1,100 × 2: 25,667 (90; 0.1)<br>1,200 × 2: 28,400 (95; 0.1)<br>1,300 × 2: 29,033 (101; 0.0)<br>700 × 3: 23,567 (113; 0.1)<br>800 × 3: 14,133 (278; 5.5) |
| 11 | NATS atomic | 128 × 1: 6,810 (23; 2.6)<br>128 × 2: 9,114 (727; 2.2)<br>250 × 2: 10,400 (732; 2.2)<br>128 × 4: 10,650 (728; 2.2) |
| 11 | NATS fast | 128 × 2: 3,840 (79; 1.9)<br>128 × 4: 4,301 (714; 1.7) |
| 11 | NATS packed | 128 × 2: 12,032 (20; 2.1)<br>128 × 4: 15,462 (774; 1.8)<br>128 × 8: 15,360 (794; 1.8)<br>400 × 2: 19,520 (769; 1.1)<br>1,000 × 12: 11,200 (449; 1.1)<br>256 × 1: 11,469 (20; 0.0)<br>300 × 1: 10,680 (769; 0.0)<br>150 × 2: 14,550 (19; 0.0) |
| 11 | NATS publish | 1 × 64: 4,954 (21; 1.3)<br>1 × 256: 8,660 (654; 0.5)<br>1 × 512: 9,474 (689; 0.6)<br>1 × 2,048: 13,703 (790; 0.0) |
| 11 | Weir, Ed25519 | 1, no window: 0 (none; 0.0)<br>16, no window: 42,976 (116; 0.2)<br>128, no window: 44,270 (87; 0.1)<br>1 × 2,048: 31,067 (110; 0.1)<br>128 × 16: 41,344 (61; 1.0)<br>128 × 20: 42,368 (74; 1.5)<br>128 × 24: 43,307 (89; 1.6)<br>500 × 5: 42,833 (72; 1.3)<br>1, no window: 0 (none; 1.7) |
| 11 | Weir, synthetic | 1, no window: 21,197 (991; 1.6) |
| 11 | etcd packed | 128 × 2: 11,315 (81; 1.9)<br>128 × 4: 14,029 (106; 2.4)<br>128 × 8: 16,282 (155; 2.1)<br>128 × 32: 20,378 (365; 2.0) |
| 11 | etcd put | 1 × 256: 7,157 (79; 1.3)<br>1 × 512: 8,606 (120; 1.1) |
| 11 | etcd txn | 32 × 4: 6,643 (55; 2.3)<br>128 × 2: 10,240 (79; 1.7)<br>128 × 4: 12,390 (109; 1.9)<br>128 × 8: 14,182 (197; 1.9)<br>128 × 32: 16,794 (441; 1.6) |
| 11 | etcd txn, large commits | 128 × 4: 12,800 (385; 0.0)<br>128 × 32: 17,306 (803; 0.0) |
| 11 | etcd txn, small commits | 128 × 2: 9,677 (43; 1.2)<br>128 × 4: 12,390 (60; 0.4)<br>128 × 8: 12,186 (119; 0.9) |
| 125 | Kafka, 2 producers | 2,000 × 2: 97,333 (62; 2.4)<br>3,500 × 2: 126,000 (87; 2.8) |
| 125 | Kafka, 3 producers | 2,500 × 3: 147,500 (71; 0.0)<br>3,500 × 3: 170,333 (84; 0.0) |
| 125 | Kafka, 3 producers, large heap | 2,500 × 3: 143,333 (74; 0.0)<br>3,500 × 3: 169,167 (87; 0.0) |
| 125 | Kafka, 4 producers | 3,800 × 3: 48,133 (429; 5.7)<br>2,500 × 4: 50,833 (479; 5.5)<br>3,000 × 4: 53,000 (594; 4.9)<br>3,800 × 4: 8,867 (950; 7.2) |
| 125 | Kafka, 4 producers, cheap syncs | 1,000 × 4: 87,000 (75; 2.9)<br>2,000 × 4: 144,667 (89; 2.2)<br>3,500 × 4: 183,167 (115; 2.1)<br>2,000 × 8: 166,667 (183; 2.4)<br>3,800 × 3: 140,600 (342; 2.0)<br>3,000 × 4: 112,000 (277; 3.5)<br>3,800 × 4: 70,933 (896; 4.9) |
| 125 | NATS atomic | 250 × 4: 42,800 (85; 0.7)<br>250 × 8: 47,500 (105; 0.2)<br>1,000 × 2: 46,400 (106; 0.4) |
| 125 | NATS packed | 128 × 32: 117,862 (103; 0.9)<br>1,000 × 4: 133,600 (91; 0.7)<br>1,000 × 8: 158,000 (116; 0.8)<br>1,000 × 16: 170,800 (173; 0.5) |
| 125 | Weir, Ed25519 | 128 × 64: 269,824 (68; 0.1)<br>128 × 128: 302,037 (108; 0.2)<br>500 × 16: 287,333 (65; 0.0)<br>500 × 32: 322,667 (89; 0.0)<br>500, no window: 208,276 (976; 0.3)<br>500 × 36: 31,152 (923; 6.9)<br>500 × 44: 343,333 (99; 0.2) |
| 125 | Weir, synthetic | 128 × 128: 327,467 (98; 0.6)<br>500 × 32: 380,333 (82; 0.4)<br>500, no window: 367,978 (261; 0.2) |
| 125 | etcd packed | 128 × 16: 84,531 (59; 2.6)<br>128 × 32: 122,982 (86; 2.0)<br>1,000 × 4: 124,400 (89; 2.1)<br>1,000 × 8: 154,000 (122; 1.8) |
| 125 | etcd txn | 128 × 8: 39,782 (60; 2.2)<br>128 × 16: 49,306 (95; 1.9)<br>128 × 32: 60,365 (128; 1.9)<br>500 × 4: 54,200 (81; 2.0) |
