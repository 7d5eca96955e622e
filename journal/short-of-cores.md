# Short of cores

**Problem.** Ten thousand forgers on the merchants' gRPC streams (`scenarios/forgers.yaml`) cut goodput from 42,000 to 6,500, though a forgery holds no credit.
The report's seconds showed why. The commit delay stayed at 30 to 80 ms while the window shrank to its floor of 32 KiB, so the delay was not the disk's.
Every core was checking signatures. Go has no priorities, and polls the network only when a core runs dry or every 10 ms, so each of a commit's hops waited. Flow control took that for a slow disk.

Our first guess had been that forgeries counted as demand and drove the fair rate down. They did when refused for credit, and that is mended too, but it was the smaller part.

## The design

- Checks take turns, about a millisecond's work in a round. A round starts only after the runtime has polled the network: the dealer makes a pipe readable, and waits to be told so. Peers' messages, the disk and refusals therefore go first.
- At most 40 ms of checks wait, and the rest are refused unchecked. Single writes and batches queue apart.
- The part of that queue which genuine writes alone would fill counts as fullness, so the fair rate falls and gateways get a pace.
- A large request is checked on all cores.
- The runtime gets one more thread than there are cores.

If the runtime changes how it polls, only the priority is lost.

## Options

Three validators, each held to two cores of its own machine, with Ed25519. Figures are a second's goodput at one of three load machines, from one run each. On the slow disk the limit is about 7,000.
Merchants obey hints. "Forgers" adds 53,000 a second in all, and "honest" offers 200,000 on bare disks.

| Option | Forgers, HTTP | Forgers, gRPC | Honest, gRPC; p99 |
| --- | --- | --- | --- |
| As it was | 565 | 1,739 | 21,373; 291 ms |
| Turns for checks (`b83afd6`) | 205 | 5,211 | |
| And one more thread | 2,210 | 5,697 | |
| And the fair rate follows the queue (`7dad74f`) | 4,190 | 6,050 | 25,104; 307 ms, but 51,566 refused |
| And a stream's writes wait in the queue, not in the stream | | 5,949 | 18,594; 582 ms |
| **And a request's pieces queue at once** (`a85daf6`) | | 5,788 | 22,805; 182 ms |

- **Turns alone were worse over HTTP.** A refused merchant got no pace, as the window was empty. Its retries then kept the cores busy after the forgers had gone.
- **A thread that waits for a sync keeps its place** until the runtime's monitor notices, which takes up to 10 ms. Saturated validators used 140% to 160% of their two cores, and 195% with one more thread.
- **One turn for each check was unfair to batches:** each check of a batch went to the back, behind thousands of single writes.

At full size, in turn with the old build on one 32-core machine, `forgers` went from 6,492, 6,513 and 6,562 to 35,298, 31,145 and 30,675.
With no forgers (`ed25519.yaml`) goodput was 42,684 to 43,178 before and 42,189 to 42,430 after. A flood with no checks fell about as much, as the newer build also flushes IDs sooner.

## The loser: turns for whole requests

Commit `0c4ee24` made every request wait for a turn. With one core for each validator and synthetic signatures:

| Offered a second | No turns | Turns |
| --- | --- | --- |
| 40,000 | 5,805; p99 172 ms | 3,697; 958 ms |
| 70,000 | 2,982; 414 ms | 2,006; over a second |
| 110,000 | 115 | 1,304 |

It helps only once all is lost. Refusing a request costs nearly as much as accepting it, so parked requests save nothing, and their senders open thousands more connections.

## Turns for whole requests, with a way to send gateways away

That loser kept the protocol quick, but then nothing told gateways to send less, because the disks had room. The door (`cpu/door.go`) is the same idea with that half added (`ingress/crowding.go`).
A refusal costs [nearly as much as an acceptance](front-door.md#the-roofline-for-a-refusal), so refusals are rationed: 12% are shed at once, and the fair rate stops falling at 20%.

`scenarios/one-core.yaml`, with each validator pinned to one core of an 8-core machine and the load on the other five. Six machines each ran both builds, in alternating order. Figures are the median goodput, with the range.
The generator fell behind in every run, as it must when a flood begins, so the bench marks them all as not valid.

| Offered a second | Without the door | With it |
| --- | --- | --- |
| 35,000 | 33,900 (27,500 to 35,200) | 32,800 (22,300 to 35,200) |
| 45,000 | 34,800 (25,600 to 42,300) | 28,700 (5,100 to 41,900) |
| 350,000, the first 10 s | 9,900 (6,600 to 15,200) | 18,500 (5,300 to 32,600) |
| 350,000, the next 15 s | 12,300 (5,500 to 15,800) | 29,800 (12,800 to 34,300) |
| The last, as a part of that run's best | 31% (17% to 49%) | 88% (54% to 93%) |

The door loses in the first seconds just over capacity. Its queue makes senders open thousands of connections before the fair rate has come down.

| Also tried, one to four runs each | What happened |
| --- | --- |
| Turns alone | Commits went on, but the queue stood at nearly a second for good. |
| A fullness that follows only the queue | The fair rate leapt eightfold whenever the queue emptied. Hence the memory of what the cores last managed. |
| Shedding sooner, with hints of ten waits | 12,800 to 27,600 in the flood. Gateways stayed away too long, and the rate overshot. |
| A short line for prompt answers, and a second for the overflow | 16,800 and 21,000, and more memory. The overflow's senders time out and dial again. |
| Accepting connections slowly while the queue is long | Worse: senders took the validators for unreachable, and the cores idled. |

## Timeouts that fed themselves

On virtual machines with a single core, a network tunnel and the hypervisor leave Weir a third of it. Goodput in a flood fell there from about 7,000 to under 800, and behind proxies it could fall to nothing for good.
We had blamed the door or the flow controller. A run with three validators on one core, behind three proxies, showed the kernel's accept queues full, with about 8,000 connections, and only some 200 still open. The validators spent their time on connections that had already been given up.

The gateways kept that going in two ways. Their backoff stopped at 0.8 s, so 35,000 of them made 22,000 attempts a second, each on a new connection. And a gateway that had been given a high pace early in the flood kept it through every timeout, with no limit on its writes in flight.
Now a probe that fails slowly doubles its own time, up to 4 s, and a probe with no answer drops the pace.

Figures are goodput after the flood's first ten seconds, as a part of the run's best. The hosts were noisy, and only the first row's runs alternated on the same machines; the last row's ran side by side.

| Set-up | Before | Longer backoff alone | Both |
| --- | --- | --- | --- |
| Pinned, no proxy | 84% (81% to 91%) | | 89% (77% to 99%), and 65% (46% to 84%) in an earlier series |
| One-core machines, no proxy | 20% and 4% | 37%, and 53% with a limit of 8 s | 79%, 85% and 91% |
| Three validators on one core, three proxies | 0% in four runs | 0% in three runs of four | 15% to 43% in four runs |
| Pinned, four proxies, writes a second | 1,400, 15,900 and 24,100 | | 10,300, 14,100 and 15,700 |

In the last row, the first ten seconds rose from 2,100 to 3,900 a second, to 7,200 to 8,100.

A shed gateway now also stays away for one step of its pace, and a refusal counts as 0.4 of a write in what the cores managed. By itself that made no difference that six alternating runs could show: 80% against 84%.

| Also tried, one to four runs each | What happened |
| --- | --- |
| Shedding up to 90% | Timeouts ended in 2 s and not 5, but goodput then swung more. A flood that ignored hints got 15,000 a second, against 36,000. |
| Shedding everything for at most 3 s | The same short onset, and then 69% and 78%, against 86% and 93%. |
| Dropping a request whose sender has hung up | No gain that the runs could show. The dead connections wait before the door. |

**Not solved.** Behind proxies the collapse comes back every ten seconds or so. The door cannot see the accept queue, so we expect that a swamped validator reports idle cores and lets the fair rate rise. Counting connections that close unheard as crowding is the next thing to try.

## Not tried

Putting gateways with recent forgeries last would protect merchants fully from forgers who use their own names. But anyone could then demote a gateway by forging in its name.
