# Edges

**Problem.** A plain proxy holds a connection to a validator for each waiting write, and a single HTTP write costs a validator 18 µs even to refuse. So proxies stalled on handshakes as a rush began, floods gave timeouts, and forgeries stopped commits. Small gateways cannot batch, so `weir edge` does it for them.

## One core

A write needs one receive and one send, and a share of a poll. Those system calls are 57% of a busy edge's profile, so no change to our code could double its rate. No function of the rest has 2%, and the largest wait for each connection's TLS state to reach the cache. We therefore built no second HTTP parser.

A new TLS connection takes about 320 µs, half of it for the key exchange. An open one takes 8 KiB (`BenchmarkEdge` with `GOGC=5`: 52 MiB for 2,000, and 165 for 16,000).

## Gathering

Writes gathered twice: up to 4 ms for a round, and 2 ms for a message. Each row is one run at 18,750 a second, on a shared machine, with validators 30 ms apart.

| Round and message, ms | p50 and p99, ms | The edge's CPU, s |
| --- | --- | --- |
| 4 and 2 | 73.7 and 94 | 4.6 |
| 2 and 2 | 71.7 and 81 | 4.0 |
| **2 and 1** | 70.7 and 77 | 4.4 |
| 1 and 1 | 69.6 and 76 | 4.5 |

A review found that a message's commits all waited for its slowest write. A late resend can wait 3 s for its lookup, so one gateway could delay everybody. Sorting writes by their IDs' age would have been a guess. An edge now asks for `more_parts`, and gets each result as it is known. The old delay was not measured.

## Handshakes

A client that gives up connects again, so an overload feeds itself. An edge that is 50 ms behind therefore accepts only 150 connections a second for each core. But by then thousands of handshakes were ahead of the rounds, so each accept now also waits for a free core.

`BenchmarkEdgeOnset` goes from nothing to 18,750 writes a second, with commits of 50 ms. These are p99s in ms, of one run each on a shared machine.

| Cores | New connections a second | Established, before and after | All, before and after |
| --- | --- | --- | --- |
| 2 | 1,875 | 61 and 56 | 62 and 57 |
| 4 | 6,250 | 78 and 57 | 82 and 66 |
| 2, of the 3.3 needed | 6,250 | 2,093 and 82 | 2,225 and 1,546 |

We had suspected handshakes of merchants' long waits at the whole peak. But there an edge used 0.75 of a core, and added 7 ms to the median. Merchants lagged whenever commits took over 170 ms, since the generator had opened two thirds of its connections to other regions' edges.

## Forgers

At first an edge refused any connection after 64 forgeries. Behind an HTTP proxy, a few forgeries a second could then keep genuine gateways refused. It now refuses only while over 1,000 a second get through. Likely forgeries also travel in messages of their own, since until they are checked they take the room of the writes behind them.

Refusing does nothing for a validator, as it costs nearly what checking does. But a connection that is not read sends no more. Three validators shared half a core, with 1,000 genuine writes a second, and 25,000 forgeries on other connections. Each row is one run.

| Defence | Genuine commits a second |
| --- | --- |
| Forgers' connections are read at a slow pace | 132: forgers gave up, and connected 8,300 times a second |
| **New connections share that pace while most bring forgeries** | 985 |

The price is that a genuine new connection can time out in such a flood. Batches needed nothing, as they have their own queue of checks: 996 committed beside 100,000 forgeries a second. With forgeries on the genuine connections, as through a proxy, 434 did, and that [stays open](bugs/open-bugs-of-overload.md#forgeries-stop-commits-on-few-cores).

## Answering for a gateway that ignores its hint

`57236c01` repeated a gateway's `over_share` until its hint ran out. In one pair of runs of `flood-10x-edges`, validators used 124 s of CPU against 125, and the edges 88 s in both. A refusal inside a batch is already cheap. Beside forgeries, light gateways' first tries fell from 99.0% to 94.3%. It would also hide demand and outbox reports from the validators, so it was removed.

## Measurements

These are all the runs made on a quiet 32-core machine without AVX-512 IFMA. In each list the first is of `26efb057`, and the rest are of `258ed429`.

Month-end was cut to 4 s of normal load, 2 s of onset and 14 s of rush, through four of each kind in turn. Only the edges had TLS, on both sides.

| In front | Goodput | p99, ms | Onset p99, ms | Validators' CPU, s | Its own CPU, s |
| --- | --- | --- | --- | --- | --- |
| Edges | 44,699; 44,582; 45,029 | 88; 84; 83 | 139; 122; 114 | 92; 109; 92 | 35; 38; 35 |
| The lab's proxy | 44,759; 44,747 | 81; 82 | 125; 203 | 97; 103 | 56; 58 |
| nginx | 44,707; 44,847 | 84; 81 | 141; 147 | 103; 100 | 62; 59 |
| HAProxy | 44,816; 44,837 | 82; 82 | 270; 207 | 104; 100 | 68; 66 |

We expected edges to save the validators CPU here, but any saving is within the noise.

| Question | Result |
| --- | --- |
| Validators' CPU at 40,000 Ed25519 writes a second, over that with gRPC batches | 1.19; 1.28 |
| Goodput in a plain rush of `flood-10x-edges`, shortened | 10,668; 11,029 |
| In its flood of 115,000 a second | 11,560; 11,680, with no timeout |
| Beside as many forgeries | 10,649; 10,770, with no timeout |
| One core's writes a second in `BenchmarkEdge` | 55,594; 63,957; 60,593; 60,603 |
| Four edges over one | 3.33; 3.70; 3.70; 3.61, and 3.44 on half of the cores |

The first of those benchmarks had a heavier load generator, with a goroutine for each connection. On loopback an edge pays for waking it.

`BenchmarkEdgeOnset` was worse there than in the table above. Its three rows had p99s of 97, 70 and 184 ms for established connections, and 96, 145 and 2,202 for all, in one run. So four cores only just take 6,250 new connections a second.

On separate machines at the whole `peak-json` (`859bdfe3`, one run), merchants had a p99 of 135 ms through edges, against 131 for institutions that sent directly. Their connections were opened beforehand.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

A new TLS connection costs as much as 20 writes.

An HTTP connection at rest takes about 10 KiB after a single write, and up to 60 KiB after any other request. So by default an edge takes 8,192 connections for each GiB of memory, up to 250,000. Its memory is the least of the machine's, its cgroup's and `GOMEMLIMIT`.

A gRPC connection takes up to 120 KiB, and a call 25 KiB.

An edge reads forgers' connections slowly. While it passes on over 1,000 forgeries a second, it also *holds back* each connection that has sent 64, refusing all but one request a second until a new write commits. A connection that has had such a commit is allowed 1,024 in a row. Revoke a gateway that abuses this.

If an address keeps sending forgeries, its new connections have 16 writes of a batch checked before the rest are sent, and a validator refuses what is left once 16 of those have failed. If the PROXY protocol gave the address, they are held back after only two forgeries. Nobody is refused for sharing a forger's name or address.

| Metric | Counts |
| --- | --- |
| `weir_edge_writes_total` | Writes answered, by `outcome` |
| `weir_edge_messages_total` | Requests to validators |
| `weir_edge_held_back_total` | Writes of held connections |
| `weir_edge_validators_ready` | Validators that take writes |
