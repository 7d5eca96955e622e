# Eight signatures at a time

The lanes remain, but the check without tables was replaced by [a table for every key](a-table-for-every-key.md).

**Problem.** With Ed25519, a check was the largest single cost of a write: over a quarter of a validator's time in a rush on 2-core machines. Whatever a validator accepts, `crypto/ed25519` must accept too, since readers check the stored signatures with libraries of their own.

## The roofline

A check is about 2,900 multiplications in the field: 1,770 in doublings, 610 in additions, and 540 in one square root and one inversion. The standard library does one at a time.
AVX-512 IFMA multiplies eight pairs of 52-bit numbers in an instruction. A field multiplication is 50 of those and about 50 other instructions, so eight take about as long as the library's one. Lanes cannot skip zero digits, so a pass needs about 3,200 of them. The limit is therefore near a seventh of the library's cost, plus the hash.

## Options

Only the last was built. The others' figures are counts of multiplications, not measurements.

| Option | Gain | Against it |
| --- | --- | --- |
| One combined equation for a batch | About 2 times | It accepts signatures with a part of small order, which `crypto/ed25519` refuses. Ruling those out costs as much as it saves. |
| Tables for each key, in a bounded cache | About 2.2 times on a hit | A miss that fills the cache costs 80% more. Every validator sees all 35,000 gateways, fair shares flatten the skew just when it matters, and even small tables for all take 27 MB. |
| A larger table for the base point | Under 5% | The doublings remain. |
| One inversion for several checks | 9% | It is included in the next. |
| **The library's own equation, in eight lanes** | 6 times, measured | It needs AVX-512 IFMA, and eight checks at once. |

It keeps no state, so a forger or a million gateways cost the same as one heavy gateway. The assembly is three functions in 130 lines: add, subtract and multiply. The curve is in Go. Any other processor, or the build tag `purego`, uses `crypto/ed25519`.

## Measurements

`go test -run - -bench . -cpu 1 -count 3 ./internal/signature`, on a quiet AMD EPYC virtual machine, with messages of 220 bytes. Figures are the median, with the worst in brackets.

| Checked together | µs for each signature |
| --- | --- |
| 1, which is `crypto/ed25519` | 51.6 (52.6) |
| 2 | 30.3 (34.1) |
| 4 | 15.4 (15.5) |
| 8 | 8.4 (8.7) |

A pass costs the same however full it is, so the gain depends on [gathering single writes](single-writes-in-rounds.md). Callers that have a goroutine each, such as gRPC's, share a pass only while they wait for a turn, which is when it matters.

Multiplication is nearly two thirds of a pass. A squaring of its own would save about a tenth, for half as much assembly again, and was not built then. [It was later, with tables for the busiest keys](tables-for-busy-keys.md).

## Why the verdicts are the same

- Each lane computes `sB - kA` with the same `k`, and compares its one canonical encoding with the signature's `R`. The addition law is complete, so points of small order need no special case.
- The rules on input are the library's: `s` must be below the group's order, and a key may have a `y` above the prime or a negative zero for `x`.
- `TestEveryVerdictIsTheStandardLibrarys` makes keys and commitments that are plain, of mixed order, of small order and non-canonical, and then spoils some. With `-rounds 60000`, all 630,479 verdicts agreed, of which 141,475 were acceptances.
- Signatures almost never bring a limb to its bound, so another test does that directly, against `math/big`.

`weir verify` still uses `crypto/ed25519`, and so remains an independent check of what validators accepted.
