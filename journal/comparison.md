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
