# Tables for busy keys

Replaced by [a table for every key](a-table-for-every-key.md), except for how a key is found to be busy.

**Problem.** At the peak each validator checks about 120,000 signatures a second. [In eight lanes](eight-signatures-at-a-time.md) that takes over a core, and without AVX-512 IFMA it would take six of the eight. Two wallets sign two thirds of what commits.

## The roofline

A check needs about 3,200 multiplications in the field, most of them in doublings. With a table of the key's multiples it needs no doubling and no square root. What remains is 75 additions, of 7 multiplications each, one inversion, and the hash.

## Options

| Option | Verdict |
| --- | --- |
| A squaring of its own (`4d2da03e`) | Kept. It takes three fifths of the products. |
| A table for every key | A table takes 220 KB, and there are a million keys. |
| A cache that fills on a miss | A table takes 190 µs to build, so light senders or a forger could spend the cores on that. |
| **A table after 2,048 genuine signatures, for at most 64 keys** (`db44e165`) | Kept. No traffic can waste much over 1% on building them. |
| One inversion for several passes (`db44e165`) | Kept. Beside a table, the inversion was a third of the multiplications. |

We had declined tables before, since fair shares flatten the skew among 35,000 gateways. That does not hold for two wallets.

## What each gained

These are from `BenchmarkCheck` on a busy machine, so they are rough. The tables and the shared inversion were timed only together.

| Check | Before, µs | After, µs |
| --- | --- | --- |
| Any key, by the squaring | 9.4 | 8.3 |
| A busy key | 8.3 | 3.0 to 3.9 |
| A busy key, without AVX-512 IFMA | 50 | 12 to 17 |

## The verdicts are the same

The equation and the rules on input are unchanged. With tables and without, 309,955 verdicts agreed with `crypto/ed25519`. [An independent test](independent-test-of-the-new-write-path.md) added 162,000.
