# What is full at two million a second

**The goal** was 3,000,000 a second from three validators of 8 threads on one machine, at a p99 under 100 ms, and half the CPU time for a signed commit. The first was missed, and the second holds only without AVX-512. This continues [the ingress by the batch](the-ingress-by-the-batch.md).

## The roofline

The machine has 32 threads. The load generator and its reader took 8.0 of them to offer 2,000,000 a second, 9.6 for 2,600,000 and 10.7 for 3,200,000. It kept each rate to within 0.1%, so it is not the limit, but it leaves the validators 21 threads. Three million a second is then 7 µs for each commit with no idle moment, and about 5.5 with short queues. A commit takes 8.3.

This profile is of `0f98b8de` on a quiet EPYC, with 3,200,000 offered, of which about three fifths were refused.

| Part | Of the validators' CPU time |
| --- | --- |
| Admission, with synthetic signatures (5%) | 24% |
| gRPC, parsing and answers | 17% |
| The log's writer, nearly all in the kernel | 14% |
| Links | 10% |
| Upkeep | 7% |
| The applier | 7% |
| The loop | 6% |
| Packing | 4% |
| Receipts, the leader's check of IDs, and the scheduler | 8% |

Across those parts, system calls take 20%, copies 10%, SHA-256 and AES 5%, and clearing memory 3%. No function of ours takes over 1.6%. The hot lines are loads and stores of memory that another core used last.

Four serial stages are close behind. In another profile the leader's loop, writer, upkeep and applier each took 250 to 330 ns a record, and three million a second leaves each 333.

So no one change reaches the goal. It needs a third off every part, or more threads.

| `0f98b8de`, one run of 7 s each | Goodput | p99, ms |
| --- | --- | --- |
| 2,000,000 offered | 1,829,000 | 158 |
| 2,600,000 | 1,939,000 | 203 |
| 3,200,000, with `target_delay: 40ms` | 1,798,000 | 72 |

The changes below were not timed together on a quiet machine.

## What we tried

| Change | By itself | Verdict |
| --- | --- | --- |
| Columns are read with fewer branches | Opening a batch took 55 and 69 ns a record, against 76 and 87, side by side on a crowded Xeon. | Kept |
| The hash's input is written in whole words | In profiles of `BenchmarkPeak`, SipHash took 1.0 and 1.5 s, against 1.9 and 2.1. Those builds also fetched earlier. | Kept |
| The index adds keys with no locked store | No gain on one core. It is for lines that other cores have read, and was not timed there. | Kept |
| A bundle's key and weight are checked once, and the pending set has a cheaper hash | The leader's opening, apart from the index, fell from 0.29 to 0.16 of a core on separate machines, at three quarters of the rate. The first row shares that gain. | Kept |
| All of a key's places in the index are fetched as soon as it is hashed | The check took 206 and 240 ns, against 199 and 227. | Dropped |
| Huge pages for the index's tables and filters | A bare miss among others took 13 ns in place of 22, but the check only 7 to 10% less, or 15% with the row above. That is under 2% of a leader, and Linux may stall to gather them. | Dropped |
| Huge pages for the whole heap | A commit took 8.6, 8.5 and 9.5 µs, against 8.7, 9.3 and 9.7, side by side. | Dropped |
| Profile-guided compilation | 81 and 82 s of CPU time for one load, against 76 and 77. | Dropped |
| `GOGC=400` | The same goodput in one run, with 2,725 MiB in place of 1,206. | Dropped |
| Filling the ingress's lists in place, to avoid stalls of the store buffer | A commit took 1,165 ns against 1,230, and a refusal 349 against 334. The cost was the miss, and only moved. | Dropped |
| Fetching a batch's gateways ahead, in the applier and at the leader | No change in profiles, with 35,000 gateways or a million. | Dropped |

We did not build these.

- **Links with no copies.** At the peak on separate machines, all their copies together are 1.4% of the CPU time. Encryption needs one of them, and a message that lives on needs fresh memory.
- **Columns from the request to the entry.** Making rows and cutting them again is about 2%.
- **Fuller lanes for small signed requests.** Ten signatures take two passes of eight, and signatures are a fifth of the leader's time at the peak with bundles. By calculation, gathering requests would save a quarter of that, but only by making each wait.

The collector's pauses are not the cause of the peak's tail. On the most starved hosts they came to 0.2 s in a whole run, and the longest was 28 ms.

**A trap.** A fresh virtual machine has no memory behind its pages. Its first run committed 781,000 a second, where a machine that had first filled 24 GB of `/dev/shm` committed 1,939,000.

## A signed commit

This is all three validators' CPU time for each commit in a rush, with gRPC requests of 500 and Ed25519. The builds took turns on a crowded Xeon with AVX-512, with 2 threads a validator and 170,000 offered. Every promise held.

| Gateways | `744a7fa4`, µs | `7c3159e5`, µs | Of the median | Goal |
| --- | --- | --- | --- | --- |
| 35,000 | 29.5, 30.8, 32.8 | 20.5, 26.4, 21.6 | 70% | 50% |
| A million | 32.1, 35.1, 32.0 | 29.6, 30.8, 27.1 | 92% | 60% |

With 35,000 gateways a check takes 8.5 µs there, and the rest of a commit 10. Half would need a check of 5 µs. With a million, by calculation a third of the writes have no [table](a-table-for-every-key.md), and those cost what they did before. Tables for all would take 1.7 GB.
