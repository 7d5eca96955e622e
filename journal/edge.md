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
