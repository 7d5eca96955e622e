# Refusals first

**Problem.** A request had one answer, so a refusal waited until the accepted writes beside it had committed. In every overload at `c25eb83`, the refusals' p99 followed the commits', up to 590 ms. Meanwhile the gateway went on sending. Refusing a write in a batch also took 1.3 µs, or 1.9 among a million gateways.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Accept or refuse a request whole | An edge's request mixes light and heavy gateways, and a large one may never fit the credit. |
| An answer for each write | A message costs more than the refusal itself. |
| A flag on `WriteStream` | Release 0.4.0 would ignore it, and one type of answer would have two meanings. |
| **Two parts, on a new method or by `Accept`** | An old validator fails the method before it reads a write, and ignores the header. |

The first part has what was known when admission ended, and comes only if other writes were accepted. Both parts hold runs, so 500 like refusals, or 500 commits in a row, are one result.

The first part still waits for the signature checks of its request's other writes. A refusal that the leader makes, such as `lookups_busy`, comes in the last.

An ordered sender uses the first part only to stop sending, and to start its pause. [It resends](ordered-senders.md) once the earlier writes have committed, since a new sequence does not follow the old one.

## Measured

These are nanoseconds for each refused write, the medians of three on one thread of a busy Zen 5 machine, at `1e1178e9`. The front end's figure is `BenchmarkRefuse` in `grpcapi`, which includes the client's sockets but no TLS. The ingress's is `BenchmarkStages` in `test/writepath`.

| Requests of 500 | Front end | Ingress | Both |
| --- | ---: | ---: | ---: |
| One gateway, ordered | 213 | 54 | 267 |
| Among 35,000 gateways | 213 | 191 | 404 |
| Among a million | 213 | 333 | 546 |

In requests of 100 the front end takes 378. Refusals of different gateways have different hints and form no runs, which these sums leave out.

On separate machines at `2d997388`, `peak-flood` refused a million writes a second at a p50 of 8 ms and a p99 of 106, while commits took 87 and 340. The generator's own lag had a p99 of 35 ms.

## Mistakes on the way

- The conformance tests' proxy read an answer in parts as a whole one, and passed nothing on.
- An ingress refused a request behind a refusal as `out_of_order` before it looked at its own state. So a validator that was cut off did not say so.
