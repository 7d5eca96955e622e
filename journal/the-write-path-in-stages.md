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

## Memory

Validators used to collect whenever the heap had grown by 40%. That was eight times a second at an onset. They now use Go's default, which took a rush from about 4 collections a second to 1.5. The price is memory: about 1.5 GiB at the peak, where it was 1.1.

Two ideas were declined:

- **Huge pages for the heap.** In one run each with five threads, they gave 1,394,000 a second with a million gateways, against 1,226,000 for the default collector alone. With 35,000 they gave 1,590,000 against 1,664,000. A request for them can also stall while Linux compacts memory.
- **Keeping the log out of the page cache** would need no fresh pages. But a follower's catch-up, and the reading of IDs before a trim, would then come from the disk that is the limit. It was not built.

## Month-end costs more

We aimed at a third less CPU, and got 12% more: 151 s against 135, in one pair of runs with 30 s of rush (`81b99787`). Goodput was the same.

Our mistake was to expect savings for each record to carry over. At 45,000 single HTTP writes a second, nearly all the cost is for each request or message. The rounds take 33% of a profile, over half of that in the kernel. Messages between validators take 22%, and the scheduler 7%. Admitting and applying take 7% together.

The largest rises were in sending answers, in passing on outboxes' reports, and in scheduling. `99c0ae14` sends those reports in fewer messages, with no gain that these runs could show. [Later work](wake-ups.md#a-third-less-again-was-not-reached) brought the CPU to about that of `c25eb83`.
