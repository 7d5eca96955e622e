# Single writes in rounds

**Problem.** A month-end cost the cluster about 200 µs of CPU for each commit, and 290 with Ed25519, although a request costs a server [about 12 µs](front-door.md#the-roofline-for-a-refusal) in a benchmark. In that benchmark the core never sleeps and one connection is always in its cache.
A real validator gets a request every 200 µs, each on another of thousands of connections. So each request woke a thread, ran on a cold goroutine with cold buffers, made a read that found nothing, moved three timers, and had its signature checked alone. Those goroutines were half of a validator's time, and their wake-ups more.

## The roofline for the ingress

What a single HTTP write needs is one receive and one send, about 8 µs when warm, 4 µs of parsing and admission, and [8 µs of signature check](eight-signatures-at-a-time.md). Everything else can be shared by the writes that arrive together.

This is where the time goes now, from `perf` on all nine validators in a rush with synthetic signatures (`8eb81d1`, 32 cores). The microseconds are those shares of the run's 120 µs a commit.

| Part | Share | µs a commit |
| --- | --- | --- |
| Sending answers, which on loopback includes delivering them | 13% | 15 |
| Receiving requests | 7% | 8 |
| Parsing, and finding the gateway | 6% | 7 |
| Admission, with a synthetic signature | 4% | 5 |
| Polling the connections | 1% | 2 |
| The nine loops, with the messages that they send | 22% | 26 |
| The runtime's scheduler and monitor | 20% | 24 |
| Reading and writing the links | 12% | 15 |
| The disks' workers and packing | 8% | 10 |
| Readers, and all else that fasthttp serves | 4% | 5 |

So the ingress takes 37 µs, against 12 with warm caches, and two thirds of that is the two system calls. A client that waits over 40 ms for its answer also gets a bare TCP acknowledgement first, which is one more packet for each write.

## Options

| Option | Result |
| --- | --- |
| Keep the goroutines, and wake them in bunches | Not built. It saves the wake-ups, but keeps 20 KB and more of cold memory for each connection, and needs two more hand-offs to share a signature check. |
| An HTTP server of our own | Not built. Every route, limit and error would be written twice. |
| **Rounds for plain single writes, and fasthttp for the rest** | Chosen (`4aabe12`). |

A connection that carries a single write is taken from the runtime and put in an epoll set. One goroutine asks that set what has come, reads each request with fasthttp's own header parser, and submits them as a group. It uses more cores only when there are two full groups.
Whatever is unusual goes back to fasthttp with the bytes read so far, so errors have one source. A test sends each kind of request both ways and compares the answers. TLS works unchanged, since a read that would block returns a temporary error.

Between rounds it pauses for an eighth of the time that a commit takes, up to 4 ms or 32 requests. With quick commits or few requests it does not pause, so a lone write is not delayed.

At first a connection moved only after its first answer. But connections come by the thousand when a rush begins, and an overloaded validator held 23 MB of their read buffers, so now the first request moves too (`ce0a04a`). That change was not measured alone.

## Memory

A validator's 325 MiB was some 40 MiB of program, and a heap that the collector let grow to twice what was live. Live at the peak were the ID tables (24 MiB and more during a flush), recent entries, and each connection's buffers.
The rounds removed the buffers, which left a peak of 285 MiB in one run. The collector now aims at a heap of 144 MiB, and always allows 40% over what is live (`47b8bd3`). That gave 220.

## Measurements

Every comparison is with `62ed64f`, in three alternating runs, and gives the median with the worst in brackets. Builds named by a commit include the same release's work on the loop, the links and the log's writer.

**One 32-core machine.** Month-end with random payloads on the reference disk, cut to 6 s of normal load and 32 s of rush.

| Signatures | Build | Validators' CPU, s | µs a commit | Peak memory, MiB |
| --- | --- | --- | --- | --- |
| Ed25519 | `62ed64f` | 439 (451) | 289 | 346 (422) |
| | Rounds, eight checks at a time and the collector, and nothing else | 348 (348) | 229 | 220 (225) |
| Synthetic | `62ed64f` | 308 (325) | 201 | 338 (340) |
| | `8eb81d1` | 186 (198) | 120 | 218 (220) |

We expected more of the first pair. A profile on a busy machine had shown a third of a core for each validator, but on an idle one each used a whole core: the wake-ups that remained cost most when the cores sleep.

**Nine separate 4-core machines,** with disks capped at 11 MiB/s, Ed25519, and ten proxies on five more machines. The rush offered 90,000 a second, and was measured for 20 s after an onset of 4 s. The new build is `8eb81d1`, except that one JSON run is of `79eb1a2`.

| Payloads | Cores | Build | Goodput | p99, ms | Cores used, mean of nine | Peak memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| JSON | 4 | Old | 67,255 (50,732) | 721 (868) | 1.64 | 593 (686) |
| | | New | 79,739 (75,508) | 193 (260) | 0.86 | 231 (232) |
| | Pinned to 2, one run | New | 77,543 | 320 | 0.80 | 224 |
| Random | Pinned to 2 | Old | 41,360 (39,795) | 557 (573) | 1.18 | 734 (845) |
| | | New | 43,698 (43,577) | 118 (118) | 0.59 | 211 (213) |

The network's tunnel took another 0.4 to 0.5 of a core on each machine. JSON is at 86% of the cap's bytes, and so short of 90,000. The followers are half idle. The leader, which also compresses, uses 1.4 to 1.6 cores on a machine whose host then withholds a quarter of one. We did not separate that from the disks.
One JSON run with TLS and no proxies gave 66,984, at 0.92 cores, but its generator fell behind, so it is not valid.

On machines that have only two cores, the tunnel and the host leave too little. With a build that had the rounds but none of the later work, random payloads gave about 31,000 a second there, and about 21,000 while being profiled, against 18,000 for the old build while being profiled. Each is one run, read from one of three load machines. The final build was not run there.

## The sizing rule

The rule was a core for each 10,000 requests a second, and one more.

| Set-up, with Ed25519 | The rule allows each validator | Each took | Verdict |
| --- | --- | --- | --- |
| Three validators pinned to one core each, bare disks, no proxy; three runs | Nothing | 9,500 to 10,000 a second, at a p99 of 54 to 152 ms. The old build took 4,300 to 5,700. | The rate for a core holds |
| Nine on two cores, random payloads | 10,000 | 4,900, the disks' limit, with 0.6 cores | Holds |
| Nine on two cores, JSON; one run | 10,000 | 8,600, as with four cores, but at a p99 of 320 ms | Just holds |
| Three on 4-core machines, JSON; one run | 30,000 | 19,100, at a p99 of 893 ms, with 1.35 cores | Fails: the tunnel and the host took another 0.8 of a core, and more on the leader |

We then checked it on `d2ce9ef`, with cores that the tunnel did not need. Three validators were pinned to two cores of 4-core machines, and then to four of 8-core machines. They had Ed25519 with AVX-512 IFMA, bare disks, and no TLS or proxy. Each row is one run of 20 s, from three or five load machines.

| Cores | Offered to each | Payloads | Each took | p99, ms | Cores used by the leader; by followers | By the tunnel | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 10,000 | JSON | 9,990 | 91 | 1.17; 0.83 to 0.95 | 0.40 to 0.46 | Holds |
| | | Random | 9,996 | 53 | 1.09; 0.87 to 0.95 | 0.40 to 0.47 | Holds |
| 4 | 30,000 | JSON | 14,612 | 827 | 1.92; 1.09 to 1.20 | 0.45 to 0.62 | Fails |
| | | Random | 14,495 | 819 | 1.59; 1.17 to 1.24 | 0.49 to 0.58 | Fails |
| 4 | 21,000 | JSON | 20,996 | 72 | 2.39; 1.47 to 1.61 | 0.62 to 0.74 | Holds |
| | | Random | 20,994 | 68 | 2.13; 1.45 to 1.55 | 0.62 to 0.74 | Holds |

The tunnel's figure is its process alone. In the runs that held, each machine was busy for another 0.7 to 1.2 cores, which we did not trace, and the host withheld up to 0.7.

At 30,000 each, the cluster took nearly all for two seconds, and then swung between a sixth and nine tenths of it, with timeouts. The generator was late from then on, so those two runs are not valid for speed. The validators used under half of their cores on average, so the limit may be one goroutine, or the tunnel. We did not find which.
For six more seconds, four cores took 25,000 each with no refusal, at a p99 of 109 to 122 ms. Two cores began to refuse at 13,300.
So the rule is now a core for each 7,000, and one more. It is not checked beyond four cores.

## Left

The runtime's monitor thread takes 5% of a validator's time, and 16% with three validators. Each blocking system call that finds it asleep starts it on fifty sleeps of 20 µs. The disks need such calls.
