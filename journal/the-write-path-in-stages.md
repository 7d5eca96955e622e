# The write path in stages

**Problem.** On fast disks, [more load gave less goodput](peak-baseline.md), with half the cores idle. Profiles showed that the leader's loop passed over each record eleven times, in 1.35 to 1.9 µs. It also waited for the ingress's lock for a quarter of its time.

We kept one log and one loop, and moved nearly all work for each record to other goroutines. Sharding the loop by gateway was the other option. It was not needed, and was not built.

## The result

Three validators with 8 threads each were offered 2,250,000 writes a second for 30 s, on a 32-core AMD EPYC virtual machine. The builds alternated. Every run was valid, and every promise held.

```sh
weir bench scenarios/loop-limit.yaml --binary PROGRAM --max-procs 8 --dir /dev/shm
```

| Scenario | Build | Goodput of each run, thousands | p50, ms | p99, ms | Most memory, MiB |
| --- | --- | --- | --- | --- | --- |
| `loop-limit` | `c25eb83` | 407, 495 | 94, 125 | 410, 217 | 454 |
| | `db9dff7a` | 1,765, 1,964, 1,973 | 15, 14, 14 | 260, 42, 170 | 1,542 |
| `many-gateways` | `c25eb83` | 324, 353 | 156, 160 | 422, 279 | 1,048 |
| | `db9dff7a` | 1,489, 1,453, 1,516 | 18, 21, 17 | 250, 229, 279 | 1,971 |

Memory grew by at most 2% in the last ten seconds. **Five of the six runs missed a p99 of 100 ms.** Most seconds were far under it, but the first and a few others were at 200 to 480.

On another machine, such seconds had slow commits on followers whose cores were not full. No lock held their writers. We suspect fresh pages, which these hosts are slow to supply. Near capacity, flow control also opened its room for bursts, which was 300 ms of commits. `af0b08d4` keeps limiting for longer, but one run of each scenario on 17 busy threads still had p99s of 215 and 254 ms.

## What each change gained

This is `many-gateways` with JSON, for 5 s after an onset of 2 s. Each figure is one run on 17 threads of a busy machine, so differences under 15% say nothing. From `07cf05bf` on, those threads were probably the limit.

| Change | Goodput before and after, thousands | Gain |
| --- | --- | --- |
| [Dense gateways](dense-gateways.md) (`0f6bdde8`) | 232, 286 | 23% |
| IDs checked a batch at a time (`e4f36725`), among 14 other commits | 286, 291 | None |
| The ingress has its own goroutine (`592dc7dd`) | 291, 314 | 8% |
| The applier (`e4b60380`) | 314, 396 | 26% |
| The sequencer handles runs (`1dc0cc6c`) | 396, 454 | 15% |
| 24 commits, mostly to upkeep, tails and answers | 454, 609 | 34% |
| The ingress packs, and finds a request's gateways together (`07cf05bf`) | 609, 896 | 47% |
| Reports go to the loop together (`f3376e57`), among 3 others | 896, 925 | 3% |
| A Forward grows until it is worth packing (`bb99fe4c`), among 12 others | 925, 988 with a late generator | 7% |
| No mutex at the ingress (`2eb35cd8`) | 1,027, 956 | None; the p99 went from 213 to 164 ms |

The last answers a trace of an onset. Requests waited 72 s in all for that mutex, within 1.5 s, and the applier waited 104 ms behind them.

Tables for the busiest keys (`db44e165`) take a signature from 7.6 µs to 3.1, in passes of eight. [Avoiding BBR](pauses-of-bbr.md) matters only between machines.

## Nanoseconds for each record

These are from 5 s of profiles of `peak-flood` at `2d997388`, on nine separate machines that committed 1,220,000 a second. They include the kernel's time. "Before" is `c25eb83` on one machine, with a million Zipf gateways, random payloads and no client TLS, so it is only a rough comparison. Floors are estimated from the bytes touched and the cache misses needed.

| Stage | Before | Now | Floor |
| --- | --- | --- | --- |
| **Each offered write, at one validator** | | | |
| Read and parse, now with TLS | 400 | 990 | 100 |
| Find the gateway | 850 | 190 | 50 |
| First admission | 500 | 100 | 50 |
| Encode the answer | 150 | 180 | 30 |
| **Each accepted write, at one validator** | | | |
| Ed25519 | 12,000 | 9,100 | 4,000 |
| Second admission, and copy | 800 | 470 | 80 |
| Pack JSON, formerly at the leader | 1,800 | 3,300 | 50, uncompressed |
| Forward and receipt | 600 | 230 | 40 |
| **Each record, at the leader** | | | |
| The whole loop | 1,900 | 210 | 35 |
| Open and check IDs, formerly on the loop | 610 | 170 | 30 |
| **Each record, at every follower** | | | |
| Receive | 200 | 110 | 100 |
| Pass on | 170 | 85 | 100 |
| Append | 260 | 310 | 130 |
| Open the entry | 50 | 40 | 20 |
| Add to the ID index | 220 | 100 | 40 |
| Charge the gateway | 250 | 50 | 15 |
| Upkeep | 650 | 200 | 100 |
| The loop, the scheduler and the rest | 120 | 240 | 50 |
| The collector | 720 | 30 | 20 |

No core is full at the peak, so we stopped there. On those machines an append of 230 KB took 1.0 ms, against 0.08 on another virtual machine.

## The ingress's steps

This section is replaced by [the ingress by the batch](the-ingress-by-the-batch.md).

In a trace of `many-gateways` on 17 busy threads, with the first change below, requests waited 14 to 28 ms on average for their first step. They hardly waited for a signature check. A profile before it showed the leader refusing all writes at times, as it does when too much is unapplied. We guessed that the applier fell behind because it waits for a step at each entry.

So `0637bd55` left the applier's charges for the next step. Then `ca67af8f` yielded the core at each handover of the steps, and `168a79c3` counted their queue as one for checks. **They lost, and were removed.** The builds took turns on 32 cores with no IFMA, in rushes of 10 s. Every run was valid. Both variants also had the prefetches below.

| Build | `many-gateways`: goodput, thousands | p99, ms | `loop-limit`: goodput, thousands | p99, ms |
| --- | --- | --- | --- | --- |
| `29e4454a` | 781, 1,486, 1,493 | 85, 152, 120 | 1,460, 1,799, 1,752 | 184, 227, 137 |
| The applier does not wait | 1,463, 1,654, 1,365 | 248, 207, 442 | 1,921, 1,922, 1,970 | 221, 211, 174 |
| All three | 1,344, 1,543, 1,670 | 201, 229, 365 | 2,001, 1,857, 1,888 | 156, 195, 182 |

Flow control measures the applier's wait. That is probably how it learns that the steps are nearly full, before requests queue for them.

Two prefetches stayed: of a request's gateways when it is accepted (`b232326e`), and of its senders' histories in the lab (`b750b9f5`). They were measured only together, with `many-gateways` as above.

| Build | Goodput, thousands | p99, ms | p99 of the first second, ms |
| --- | --- | --- | --- |
| `29e4454a` | 735, 1,216, 1,348 | 229, 166, 98 | 336, 203, 252 |
| With both | 1,051, 1,403, 1,514 | 279, 123, 135 | 295, 238, 176 |

Each pair gained goodput, but by less than one build's own spread. **The p99 is still over 100 ms,** mostly because of the first second. Most later seconds are at 30 to 90 ms. In some spells commits take 30 ms in place of 5, and goodput halves. We have not found the cause of either.

## What a refusal costs

Three validators with one core each were offered 1,660,000 JSON writes a second over TLS. In one run they committed 112,000, against 138,000 when offered half as many. By their profiles, reading, judging and answering took about 0.6 µs for each offered write. Decrypting, the kernel's reads and gRPC's copies alone were over 0.2.

Keeping 90% of the goodput at ten times capacity needs about 0.2 µs in all. So only leaving a flooder's stream unread could meet it. We did not build that. Its writes would queue silently in gRPC's window, and those that were then accepted would be late.

## Memory

Validators used to collect whenever the heap had grown by 40%. That was eight times a second at an onset. They now use Go's default, which took a rush from about 4 collections a second to 1.5. The price is memory: about 1.5 GiB at the peak, where it was 1.1.

Two ideas were declined:

- **Huge pages for the heap.** In one run each with five threads, they gave 1,394,000 a second with a million gateways, against 1,226,000 for the default collector alone. With 35,000 they gave 1,590,000 against 1,664,000. A request for them can also stall while Linux compacts memory.
- **Keeping the log out of the page cache** would need no fresh pages. But a follower's catch-up, and the reading of IDs before a trim, would then come from the disk that is the limit. It was not built.

## Month-end costs more

We aimed at a third less CPU, and got 12% more: 151 s against 135, in one pair of runs with 30 s of rush (`81b99787`). Goodput was the same.

Our mistake was to expect savings for each record to carry over. At 45,000 single HTTP writes a second, nearly all the cost is for each request or message. The rounds take 33% of a profile, over half of that in the kernel. Messages between validators take 22%, and the scheduler 7%. Admitting and applying take 7% together.

The largest rises were in sending answers, in passing on outboxes' reports, and in scheduling. `99c0ae14` sends those reports in fewer messages, with no gain that these runs could show. [Later work](wake-ups.md#a-third-less-again-was-not-reached) brought the CPU to about that of `c25eb83`.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

- At the leader, a worker checks the ID index, and cuts the writes into *runs* that are certainly new (`sequencer/forward.go`). If it doubts only a few IDs of a packed `Forward`, those are looked up first, so that the `Forward` stays whole (`alarms.go`).
- The loop enters each run in the *pending set* of IDs in flight (`check.go`). Any other write may need a lookup, unless a busy ingress has found it in its own log (`ingress/resends.go`). Duplicates, conflicts and IDs that are too old go no further, and are answered once a majority has confirmed the leader (`withheld.go`).
- The sequencer drops writes whose key was retired or whose session ended (`judge.go`). A packed `Forward` that is still whole becomes a Raft entry as it is, and workers pack the rest (`packing.go`).

A bundle takes every step as one write does. The sequencer takes it apart only once it is certain to stay out of the log, to answer for each ID (`sequencer/bundles.go`). No batch can be packed or opened with part of one.
