# A table for every key

**Problem.** On separate machines at the peak, signatures took 25 to 44% of a validator's CPU time, and over half of that went to the keys that had no [table](tables-for-busy-keys.md). Without AVX-512 IFMA those went to `crypto/ed25519`, at 50 to 100 µs each, and the peak fell to 309,000 a second. Many cloud machines lack it, and every Arm one does.

## The roofline

The cost is multiplications in the field. An addition of points takes 7, and a doubling 7 or 8.

| A check | Additions | Doublings | Multiplications | Table |
| --- | --- | --- | --- | --- |
| With no table, as it was | 110 | 252 | 3,200 | |
| From a small table | 89 | 31 | 870 | 1.7 KB |
| From a small table that must first be made | 109 | 255 | 3,000 | |
| From a large table | 57 | 0 | 400 | 390 KB |

So making a small table and using it once costs no more than doing without. That let us delete the check without a table, and the call of `crypto/ed25519`. One algorithm is left, the signed comb of `comb.go`, in three shapes: for any key, for a busy key and for the base point. Only the field's arithmetic differs between processors.

With IFMA, multiplications are now about a third of a busy key's check. The rest is spread over hashing, reducing the hash, choosing entries and fetching them.

## Options

| Option | Verdict |
| --- | --- |
| One combined equation for a batch | [Its verdicts differ](eight-signatures-at-a-time.md#options), and it needs more multiplications than a small table. |
| One block of five teeth | By count, 9% more multiplications than two blocks of four, for the same memory |
| Two blocks of five teeth | By count, 16% fewer, for twice the memory |
| **Two blocks of four teeth** | Kept |
| Our own arithmetic, one lane at a time | It was there, in limbs of 51 bits, and was removed. |
| **CIRCL's `fp25519`, one lane at a time** | Kept, for a lone check and for processors with no vectors of ours. It has four words, with assembly on amd64. |
| **Four lanes of AVX2** | Kept. We had expected CIRCL to be enough, but on an EPYC without AVX-512, in the calmest runs, it took a busy key only from 18 µs to 10.5. The limbs and tables are IFMA's, and a limb is cut in two only to be multiplied. |
| NEON on Arm | Not built. We had no Arm machine on which to time it. |
| Scaling a new table one lane at a time | It was simpler, but a key's first check took 21 µs with IFMA, against 15.5 before. In all the lanes at once it took 17.7. |

## Which tables are kept

At most 65,536 small tables are kept, in 112 MiB, and 64 large ones, in 25 MB. The collector lets the heap grow in proportion, so with 35,000 gateways a validator's peak rose from about 270 MiB to 410. The policy is the same on every processor.

- Only a genuine signature brings a table in, marks it as used, or moves the hand that evicts. A forger changes nothing, and the ingress asks only about registered keys.
- Once the room is full, one miss in sixteen moves the hand by one place. It replaces that table unless it was used since the last round. So a million keys that each write seldom make little garbage, and do not push out those that write often.
- Replays of genuine signatures do count. At worst they make a key's check cost what a new key's does, which is about what every check cost before.
- A large table takes 2 ms to make, so it now needs a lead of 8,192 genuine signatures, where it needed 2,048.

## What each gained

These are microseconds for each signature, from `BenchmarkCheck` with 64 at a time. The builds alternated on a loaded Xeon, where `crypto/ed25519` took about 90. `GODEBUG=cpu.avx512f=off` and `cpu.avx2=off` chose the rows. A cell is the median of three, with the worst in brackets. The last column weighs the others by the peak's 85%, 10% and 5%.

| Arithmetic | Build | A busy key | One of 32,768 known keys | A new key | The peak's mix |
| --- | --- | --- | --- | --- | --- |
| AVX-512 IFMA | 0.6.0 | 5.7 (6.4) | 14.9 (17.1) | 14.9 (17.1) | 7.1 |
| | Now | 3.9 (3.9) | 5.7 (6.6) | 15.1 (18.3) | 4.6 |
| AVX2 | 0.6.0 | 27.0 (32.6) | 98 (103) | 98 (103) | 37.7 |
| | Now | 8.1 (9.3) | 14.0 (14.9) | 42 (47) | 10.4 |
| No vectors | 0.6.0 | 28.7 (37.4) | 93 (101) | 93 (101) | 38.3 |
| | Now | 15.0 (15.7) | 25.8 (29.5) | 78 (88) | 19.2 |

The last pair is what the tables and CIRCL gain by themselves, and the step from there to the second pair is AVX2's. Hashing eight messages at once, which the load generator already did, was not timed apart. Arm takes the last row's path with CIRCL's portable code, which on amd64 was a third slower than its assembly. It was tested under emulation, and never timed.

A lone check has the inversion to itself. It takes about 22 µs for a busy key, 38 for a known one, and 82 to 120 for a new one, where 0.6.0 took 80 to 112 for any but a busy key with IFMA.

These alternated on an idle 32-core EPYC with AVX2 and no AVX-512, three times each. The clusters' rows compare 0.6.0 with `c0142fd2`, which has the rest of this release's work on the write path too. Their CPU time includes the start and the check of the log. No run broke a promise.

| | 0.6.0 | Now |
| --- | --- | --- |
| A check of a busy key, µs | 28.2 (31.3) | 7.1 (7.4) |
| Of a known key | 67 (72) | 13.3 (13.5) |
| Of a new key | 67 (72) | 29.8 (30.5) |
| Three validators of 8 threads, offered 900,000 a second for 5 s by 35,000 gateways over gRPC: goodput | 192,000 (182,000) | 853,000 (843,000) |
| Their p99, ms | 99 (105) | 85 (93) |
| Their CPU time for each commit, µs | 122 (122) | 27 (28) |
| 12 s of month-end with Ed25519: CPU time for each commit, µs | 257 (259) | 183 (189) |
| Its peak memory, MiB | 236 (240) | 311 (312) |

At the peak on separate machines with IFMA, a follower's checks fell from 44% of its CPU time to 11%. That is one profile of each build, on different hosts, and the newer had other changes too.

## Why the verdicts are the same

The equation and the rules on input [are unchanged](eight-signatures-at-a-time.md#why-the-verdicts-are-the-same). Three things are new.

- A comb needs an odd number. Adding the group's order would be wrong for a key with a part of small order, so an even number is taken as one more, and the point is subtracted again.
- A key that is not on the curve is replaced by the identity, and its signatures are refused. So every lane holds a point, and no zero can spoil a shared inversion.
- `TestCombsMultiplyByExtremeScalars` tries the scalars that no hash gives, and `TestArithmeticHoldsAtTheLimbsBounds` also covers CIRCL and AVX2.

This compares a million hostile cases with `crypto/ed25519` at each width, with tables that are new, kept, evicted and large. All agreed.

```sh
go test ./internal/signature -run EveryVerdict -cases 1000000 -seed 4242 -timeout 0
```
