# The front door

**Problem.** At month-end nine validators take 90,000 single writes a second and refuse more than half. A refusal must cost almost nothing,
memory must stay bounded whatever clients send or fail to read, and readers must not slow writes.

All figures come from a 32-core AMD EPYC virtual machine that was busy with other work (load average 25 to 45), over loopback, with no TLS.
Runs of one benchmark differed by up to a factor of two, so trust the ratios. Tables give the median of three.
The kept benchmarks run with `go test -run - -bench . -cpu 1 ./internal/frontend/httpapi ./internal/frontend/grpcapi`; the rejected options were throwaway code.

## HTTP server

One refusal, on one core, with the same parser and encoder behind both. The time includes the client's half of the exchange.

| Server | Time | Allocations |
| --- | --- | --- |
| net/http | 37 µs | 26 (2.4 KB) |
| **fasthttp** | 27 µs | 1 (24 bytes, inside the library) |

In a profile of the server's half, system calls take two thirds and our handler a sixth, about 2 µs. Refusing before parsing could save at most that sixth,
and would lose the per-gateway hint, so we parse first. Batching is the only large gain left.

What fasthttp costs: no HTTP/2, and no signal when a client goes, so a departed tail is noticed at a keep-alive. Three of its habits needed mending:

- It logs malformed headers, `Authorization` included, even with `SecureErrorLogMessage`. A test caught the token in the log. Its connection errors are now dropped.
- It answers a new connection that times out without sending a byte. A client's pool could take that for the answer to its next write, so such a connection is closed in silence.
- It stops serving when `accept` runs out of descriptors. Our listener waits and tries again.

### The roofline for a refusal

`BenchmarkBareExchange` has the same client exchange the same bytes with a server that only reads and writes. On one core of a separate machine, three alternating runs, both halves counted:

| Server | Time |
| --- | --- |
| Read and write only | 17.4 µs (16.8 to 18.7) |
| Ours, with a fake service | 21.2 µs (20.0 to 23.8) |
| Ours, with no deadlines on the socket | 19.0 µs (18.0 to 23.7) |

So everything above the kernel and the client costs about 4 µs, of some 12 in the server's half. Setting deadlines lazily might save one or two of those, which is within the noise here, and was not built.
A refusal cannot be made much cheaper than an acceptance, and [a validator short of cores](short-of-cores.md) has to get fewer requests instead.

## Parsing

A batch of 1,000 writes with 160-byte payloads:

| Parser | Time | Allocations |
| --- | --- | --- |
| encoding/json, into structs | 5.2 ms | 3,020 |
| segmentio/encoding, into structs | 0.69 ms | 3,009 |
| **segmentio's tokenizer, with our grammar** | 0.82 ms | 0 |
| generated protobuf | 0.83 ms | 5,012 |
| **protowire** | 0.14 ms | 0 |

We expected the tokenizer to beat decoding into structs, and it does not. It stays for what it can say and what it does not allocate: it tells a missing field from an
empty one, names the field, and goes on to the next write. Decoding into structs would also turn 4 MiB of `{},` into over a million writes before any limit was checked.
Fuzz tests hold both handwritten parsers, and the encoders, to the library ones.

Through a socket, with client and server sharing one core, HTTP batches run at 1.3 million writes a second and a gRPC stream at 2.3 million. A stream with one write in each
message runs at 129,000. It makes 19 allocations a message, both ends counted, and is no faster on four cores.

## Memory

Charging a request its `Content-Length` would let 64 idle sockets take the whole budget. Instead a buffer grows, and is charged, as bytes arrive.
The first 32 KiB are part of the price of a connection, so a single write never touches the budget and cannot be starved. Buffers are pooled by size,
or a small request could pin a large one's memory without being charged.

gRPC gathers a whole message before a handler sees it, and keeps unread answers after the handler has returned. It bounds neither across calls, nor in time.
A cap on streams low enough to bound that, 64 for a budget of 256 MiB, would not serve thousands of gateways. So each connection reads the HTTP/2 frame headers as they pass, charges for partial
messages and unsent answers, and closes itself when it overdraws or stalls. Messages under 1 KiB that wait to be sent, and one window of whole messages for each stream, are bounded only by the number of calls.

## Write streams

Blocking the receiver when the cores are busy would turn the HTTP/2 window into a silent queue. Refusing whenever every core is busy would refuse each small burst.
A request therefore waits up to 100 ms for a core, and is refused unverified after that.

## Readers

Three validators took 9,000 writes a second. Three times in a run, 20 replaying and 200 stalled readers came for four seconds, spread over the validators.
The figures are the range of each second's p99 wait for an acknowledgement, from one run of each.

| Replays may scan for | Cores a validator | Without readers | With | Records replayed a second |
| --- | --- | --- | --- | --- |
| half of one core | 2 | 9 to 18 ms | 13 to 36 ms | 1,450,000 |
| **a sixteenth of the cores** | 2 | 9 to 18 ms | 12 to 28 ms | 240,000 |
| **a sixteenth of the cores** | 4 | 8 to 11 ms | 8 to 10 ms | 840,000 |

The first guess, that one slot resting half the time would be gentle enough, was wrong. With four cores the effect is now lost in the noise. With two, one visit of the three still raised the p99,
and the machine was too busy to say whether the readers did it.

A lone reader is not held back. `curl` fetched pages from a real validator at 1.2 million records a second. Against a fake service on one core, pages run at 1.9 million over HTTP and 2.2 million over gRPC.

Tails cost a system call for each send, so they pause between sends for longer the more there are. With 1,000 tails on three validators of four cores, at 1,000 writes a second, one run of each:

| Pause for each reader | p99 from acknowledgement to tail | p99 wait for an acknowledgement |
| --- | --- | --- |
| 15 µs | 51 ms | 41 ms |
| **50 µs**, at most 25 ms in all | 22 ms | 9 ms |

The machine was busier during the first run, so some of that difference may be its doing.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

An HTTP library may resend a request by itself, and show only the second answer. curl does so when a reused connection closes, and Go's `net/http` if you set `Idempotency-Key`. So a validator answers `unknown`, in place of a refusal, for a write that it still holds or has just committed. Another validator, or one that has restarted, cannot know of the first attempt, and its refusal hides that one.

On a gRPC stream of writes:

- Requests may be answered in any order.
- A request gets `over_capacity` if the stream has 65,536 unanswered writes, or if it has waited 100 ms behind the others.
- A client that leaves its answers unread for 4 s is cut off.
- When a stream ends, a write with no answer is `unknown`. But if its error has the reason `no_leader`, the server has stopped gracefully and answered all that it took, so the rest are `refused`.
