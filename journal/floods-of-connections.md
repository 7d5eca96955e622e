# Floods of connections

**Problem.** In [a flood of single writes](bugs/flood-of-the-cores-gives-timeouts.md) nearly every attempt times out, for as long as the flood lasts. [No server could answer](what-a-single-write-costs.md) its first seconds on those cores. But a gateway that hears one refusal keeps a pace, so the timeouts should then end, and they did not.

## What a trace showed

Three validators shared half a core, and 35,000 gateways offered 50,000 writes a second. Each validator counted its work once a second.

- **The accepting goroutine starved the rounds.** It took 5,000 to 8,000 connections a second, while the rounds answered 300 to 1,000, and their queue reached 13,000. The rounds give up the core every millisecond, and it did not.
- **The cores seldom counted as swamped.** Their wait is scaled by the answers that came too late. But a connection that had been reset was closed unread, and so was never counted.
- **Check-ins took a fifth of the validators' time.** Each is checked alone, often under a new key, and moves its connection out of the rounds and back.

## What was kept

A validator or an edge is *flooded* while its rounds are 50 ms behind and clients are giving up.

1. A connection that was reset while it waited counts as an answer that came too late. If that was before its accept, it is closed at once.
2. In a flood, only 96 new connections may wait to be read. The rest stay in the kernel, so open connections go first. That ends while connections have waited there for a second, since probes are among them. **This was [taken out again](#why-no-connection-is-held).**
3. In a flood, a check-in that only reports a backlog is refused. One that asks about deadlines or turns, or reports an empty outbox, is not.

These are three pairs of runs at each rate, against `0f98b8de`, side by side on separate cores of a machine with a load of 60 to 90. Figures are for a second, from 12 to 21 s into the flood. No verdict includes what the generator could not send. It fell behind in such runs, so they are not valid for speed.

| Offered | Build | Committed | Refusals heard | No verdict |
| --- | --- | --- | --- | --- |
| 25,000 | Before | 950; 669; 646 | 969; 3,576; 3,962 | 15,433; 10,305; 11,313 |
| | After | 1,787; 1,684; 1,000 | 5,272; 5,311; 6,757 | 2,293; 5,388; 3,240 |
| 50,000 | Before | 859; 744; 792 | 1,112; 3,650; 2,972 | 15,407; 9,578; 11,092 |
| | After | 1,087; 1,694; 1,950 | 5,711; 4,921; 5,962 | 1,772; 5,821; 4,084 |

The builds also differ in other work on flow control. In earlier trials, the first change alone often committed more, at 2,500 to 4,000, so only the fall in timeouts is sure. The three changes were not timed apart.

## What else was tried

These are single runs of 21 s on a machine with a load of 30 to 100, so they rank the options only roughly. Figures are for a second, over the last 9 s of a flood of 50,000. Every row but the first refuses check-ins.

| Option | Committed | Refusals heard | No verdict |
| --- | --- | --- | --- |
| As it was, in two runs | 2,400 to 2,800 | 900 to 1,100 | 13,500 to 15,500 |
| Reset connections count | 3,600 | 1,400 | 8,500 |
| And a turn for every 8 connections accepted | 2,500 | 2,800 | 8,100 |
| And swamped cores take a twentieth, in place of a quarter | 1,700 | 5,100 | 2,500 |
| New connections have a queue of their own, with a sixth of each round | 2,300 | 3,600 | 7,500 |
| One is accepted for every 8 requests read, by the clock; the best of six runs | 3,200 | 3,000 | 15 |
| The same; the worst | 900 | 1,300 | 15,200 |
| One every millisecond, and a backlog of 128 in the kernel | 500 | 4,100 | 13,700 |

The pace by the clock once ended the timeouts within 6 s, and we took it for the answer. But it goes on holding connections while the rounds are idle. They then die in the kernel, which keeps up the signs of a flood. A bound on those that are unread has no such state. With a bound of 24 and no limit on the kernel's wait, one run fell to 60 commits a second, since every connection that it accepted was about to be given up.

A short backlog ended the timeouts, but only by dropping connections, and it would drop the probes' too. Taking a twentieth would cost the most where flooders ignore hints.

## Why no connection is held

The kernel's queue has one order, so probes waited there for a second too, and [HAProxy marked validators down](checks-of-0.7.0-own-reads.md#probes-in-a-flood). It then ends their requests, including those of gateways that had no part in the flood. Slower checks would find a dead validator later, and would not mend the files that users already have.

These runs had the same setup, with the shipped HAProxy checking the validators, on a machine with a load of 50 to 130. Rates are for a second, from 9 to 16 s into the flood.

| Offered | Hold | Runs | With a validator marked down | Slowest probe | Committed | No verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 25,000 | In the kernel | 4 | 3 | 0.9 to 1.1 s | 2,100 to 5,400 | 300 to 4,400 |
| | After the accept | 2 | 1 | 0.2 and 0.8 s | 200 and 1,200 | 11,200 and 18,300 |
| | **None** | 6 | 1 | 0.1 to 0.2 s, and once 1.4 | 150 to 8,000 | 0 to 14,800 |
| 50,000 | In the kernel | 5 | 5 | 0.9 to 1.4 s | 1,700 to 4,800 | 100 to 1,000 |
| | After the accept | 8 | 0 | 0.2 to 0.4 s | 1,300 to 3,100 | 3,900 to 14,800 |
| | **None** | 5 | 0 | 0.2 to 0.3 s | 800 to 4,400 | 600 to 10,000 |
| | Release 0.6.0 | 3 | 0 | 0.2 s | 100 to 5,500 | 100 to 10,500 |

The two runs that lost a validator with no hold in the kernel ran at the same moment, and committed about 200 a second. We suspect the machine, but did not show that.

We expected a hold after the accept, which lets probes by, to keep the gain. Side by side it did no better than none. So there is none. That gives up a real gain, since at 50,000 the hold in the kernel nearly ended the timeouts. But such a flood has edges for a remedy, and the loss of a validator harms those who did nothing wrong. A port of their own for probes would allow both. The first and third changes stay, though these runs do not show that they beat 0.6.0.

## What is left

The flood still gets timeouts. With a quarter of the writes taken, commits use most of the cores, and the gateways that have heard no pace come back every four seconds.

[Light batches](bugs/single-writes-crowd-out-batches.md) and [forgeries](bugs/forgeries-stop-commits-on-few-cores.md) gained nothing. Their floods obey no refusal, and share their connections with the genuine writes. Sparing light gateways from swamped cores again showed no gain. [Proxies with TLS](bugs/proxies-with-tls-stall-as-a-rush-begins.md) stall on their own core, before a validator sees a request.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

gRPC's transport may hold `limits.buffered_bytes` again.

A validator keeps up to 768 open files for itself, and needs a limit of at least 256.

A connection whose single HTTP writes are forgeries, or come with far more TLS than text, is read slowly until a new write of it commits. Such connections get about a third of the cores between them. While most new connections bring forgeries, all new ones share that pace and may time out, but established gateways go on.

A connection is a *stranger* until it has shown a valid token or committed a new write. At the limit on connections or gRPC calls, the oldest stranger makes way for a newcomer, once it has had ten seconds. So strangers can fill a server only by connecting again that often. Once half of the gRPC calls are taken, a stranger gets no more than four.
