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

That loser kept the protocol quick, but then nothing told gateways to send less, because the disks had room. The door (now `cpu/intake.go`) is the same idea with that half added. That half was a controller of its own in each ingress, until [the leader learnt the limit](#the-cores-as-a-second-limit).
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

Behind proxies the collapse still came back every ten seconds or so. The door could not see the accept queue, so a swamped validator reported idle cores and let the fair rate rise.

## The cores as a second limit

The ingress's controller reported a fullness that it made up, shed one write in eight, and had 13 constants. Refusal by rank made it needless. What replaced it has three constants in `flow`, shares a fourth with slack, and has two in the door.

- An ingress reports how long requests wait for a core, and how many it refused. The wait includes a new connection's time in the accept queue, which the kernel knows.
- That wait is divided by the part of the answers that were heard, down to an eighth. A client that gave up has also waited in a proxy, where we cannot see. A product stays small while the cores are idle, so impatient clients alone cannot slow the cluster.
- While the queue stands, the leader takes the work being done as a limit on capacity (`flow/cores.go`). The cut, the pace and the hints then follow as they do for a disk.
- A validator whose own wait passes two horizons refuses three writes in four, whatever their rank.

### The set-up

Three validators with Ed25519, each pinned to one core of its own 4-core machine. Three 8-core machines ran the gateways and two or three proxies each, with no TLS. The flood is 300,000 a second from 35,000 gateways that obey hints.
"Best" is the highest goodput of a phase before the flood, 24,000 to 36,000. The figures are for the time after the flood's first ten seconds: the mean as a part of the best, and in brackets the worst second.
The hosts were shared, and one core's rate varied by up to a factor of two within a run. That is why some figures pass 100%, and why single runs decide little.

We began on machines that have only one core. There the network's tunnel and the host took 84% of it in a flood, and the old controller gave under 10 writes a second behind all three proxies, for a best of 4,000 to 7,000. That measures the tunnel, so we gave it other cores. The new design was not run there.

### Options

Each row adds to the one above it. Each figure is one run.

| Step | Built-in | nginx | HAProxy | What it showed |
| --- | --- | --- | --- | --- |
| The limit rises with any work done, and a short queue means room, as for disks | 30% (0%) | 147% (115%) | 72% (0%) | Cores have hardly a queue until they are full, and then it forms in the proxy. In one second the pace rose ten thousand times. |
| The pace aims at the limit, which rises only by trial | 58% (29%) | 102% (34%) | 116% (97%) | Steady, once there. But the onset's storm of connections taught a limit of a third, and every write that was read was committed for a gateway that had left. |
| Unheard answers lengthen the wait, and a swamped validator refuses everything | 107% (72%) | | 66% (2%) | The storm ended in under 3 s. But the queue of signature checks counted the same requests again, and drove the pace to a tenth of what it should be. |
| That count is removed, a storm hardly lowers the limit, and the pace moves gently (`0bd0d4c`) | 77% (53%) | 108% (83%) | 113% (41%) | HAProxy's health checks failed in a storm, and it closed every connection. |
| The lab keeps the shipped limit of 512 connections for each server | | | 111% (79%) | |
| A quarter is always taken (`e069273`) | 113% (91%) | | | By arithmetic, clients that ignore hints could otherwise keep a validator refusing everything. |
| Waits are capped, and averaged by their squares (`b54c634`) | 110% (80%), 86% (36%) | 128% (75%) | 106% (82%) | With a plain mean, the leader's own queue stood where it refuses by chance, and the cut hardly applied. |
| The limit's memory in a storm is longer (`7e49529`) | 144% (112%), 107% (87%), 50% (28%) | | | |

Two side branches were dropped. Turns for accepting connections gave 80% (55%), 97% (50%) and 82% (70%), which is no gain. Letting unheard answers count 32 times gave 48% (26%) behind the built-in proxy.

### The result

Three runs of `7e49529` behind each proxy, and then one of the old controller (`23c4400`, which has the rounds and refusal by rank). This is `scenarios/one-core.yaml`.

| Proxy | Goodput, and its part of the best | Worst second | p99, ms | The old controller |
| --- | --- | --- | --- | --- |
| Built-in | 29,299 (82%), 37,812 (130%), **14,881 (52%)** | 60%, 103%, **32%** | 246 to 283 | 20,015 (61%), worst 44%, p99 770 |
| nginx | 29,456 (87%), 31,997 (97%), 31,768 (92%) | 75%, 68%, 81% | 229 to 250 | 39,135 (119%), worst 91%, p99 451 |
| HAProxy | 34,368 (113%), 30,006 (101%), 31,677 (106%) | 78%, 79%, 52% | 244 to 328 | 21,708 (73%), worst 0%, p99 999 |

The aim was 80%, with no second under 50%. Eight runs of nine meet it. Behind nginx the old controller's one run had more goodput, at twice the wait.
The generator kept up after the first ten seconds in all nine. But it was late during the onset in all but the second and third built-in runs, so the bench calls only those two valid. A process may hold 20,000 connections there, and the onset asks for ten times that.

`scenarios/flood-10x.yaml` was not run on single cores. On the three validators, gateways that ignore hints were run once for each build (`020d381` against `23c4400`). At 50,000 a second, goodput was 44,854 against 21,628, and at 75,000 it was 24,833 against 13,842. When that flood ended, the pace was [held](refusal-by-rank.md) for the five seconds that remained, and half of a load of 20,000 was refused; the old build refused an eighth.

That left three faults. The first ten seconds gave 8,000 to 23,000 a second. One run in three behind the built-in proxy kept about 5,000 timeouts a second.
And with 10,000 genuine writes a second and 60,000 forged, over HTTP, goodput was 429 against the old controller's 1,896, in one run each (`b54c634`). With 30,000 forged it was 7,130 against 4,886.

## Queues as old as the timeout

We had blamed the built-in proxy for the lasting timeouts, and the rounds' signature checks for the forgery case. The first guess was half right. The second is not proven: in a storm behind nginx, admission and checks took 4% of a validator's time, and opening and closing connections about half. We did not profile the forgery case.
A trace of each validator's waits, four times a second, showed three causes. The validators were set up as above, with four 8-core load machines unless more are named.

**A validator served only the dead.** In the onset, one validator's queue in the rounds passed a second. It then grew to 6 s, with 99% of its answers unheard, and stayed there to the end of the run. It read, checked and committed each abandoned request in turn, while its sender opened another connection. Its wait also dragged the whole cluster's pace down. The forgery case did the same with no proxy.
Now, once the oldest request has waited 500 ms, seven eighths of a round go to the newest, and a request that old is closed unread if its client has hung up (`httpapi/queue.go`). A client that only shut down its sending side looks the same, and so has an unknown outcome.

**One machine's proxies served only the dying.** With that mended, a run still had 6,000 timeouts a second, and in the seconds that we sampled all came from one of the four load machines. Its proxies gave each new connection to the oldest waiting request, and closed it when that was given up a moment later. So their pools never grew. nginx and HAProxy, as shipped, keep the connection. The built-in proxy now does too, [while others wait for one](lab-proxy.md#found-on-the-way).

**Forgers set the pace.** They obey none, so the wait that they caused lowered it to a write in 15 s for each merchant. An ingress now reports only the genuine part of its wait, as it did for the queue of checks. The wait is capped first, since a tenth of several seconds was still enough.

| Forgery case, goodput and timeouts a second; one run each | Four load machines | Eight |
| --- | --- | --- |
| The old controller (`23c4400`) | | 610 and 12,800 |
| As it was (`c2920b0`) | 1,599 and 5,200 | |
| Newest first, and the genuine part of the wait | 5,256 and 2,600 | 389 and 45,100; 3,060 and 2,100; 677 and 16,600 |
| And that wait is capped first | | 4,926 and 16,300; 2,794 and 13,800 |

The first two changes were not run apart. The generator was late in the onset of all these runs, and later too in most of those with eight machines. The gain [did not last](#not-solved) to the final runs.

| Also tried | What happened |
| --- | --- |
| Newest first after 400 ms | That pushed the oldest past nginx's timeout of 500 ms, and nginx then leaves a validator alone for 5 s. It did so with two of the three, and the worst second was 36%. |
| A turn for every 16 connections accepted | In a storm the accepting goroutine starves the rounds, for up to 400 ms. With turns, forgeries left 1,845 a second. But behind HAProxy the connections doubled, as they do when its health checks fail, and goodput 4 to 13 s into the flood was 9,700 against 14,700. |
| Rounds that run for 10 or 30 ms between yields, once they are 250 ms behind | With forgeries, 1,945, 321 and 2,136, against 3,060 and 677. That is no gain. |
| Passing a new connection to the rounds with no goroutine, if its request has already come | A connection with one refused write cost 40 µs, against 46. That is too little for a second way in, which TLS could not use. |

### Valid runs

A flood that begins at once has over 100,000 requests waiting at the proxies before the first refusal is heard. The generator was short of descriptors for them, and then late while it dialled.
It now opens connections to proxies ahead, for half a second of the busiest phase. In a flood that started from a light load, with 16 processes on eight machines, that took the late attempts from 18% to under 1% behind nginx, and from 35% to 5% behind HAProxy. The rule for validity is unchanged.
In `one-core.yaml` some gateways already have a pace when the flood begins, which makes the onset easier.

### The result of `d2ce9ef`

This is `scenarios/one-core.yaml`, whose flood is now 360,000 a second, or 13 to 21 times the best. Eight 8-core machines each ran one generator and one proxy, or two of each for HAProxy. These are all the runs of that build, and the bench called each valid and found no broken promise.

| Proxy | Seed | Best | Goodput, and its part of the best | Worst second | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Built-in | 101 | 20,820 | 22,815 (110%) | 73% | 274 |
| | 102 | 22,334 | 22,299 (100%) | 65% | 252 |
| | 103 | 27,189 | 24,703 (91%) | 62% | 328 |
| nginx | 101 | 24,156 | 26,807 (111%) | 83% | 260 |
| | 102 | 25,015 | 20,831 (83%) | **43%** | 451 |
| | 103 | 26,567 | 23,686 (89%) | 67% | 262 |
| HAProxy | 101 | 19,677 | 19,487 (99%) | 68% | 303 |
| | 102 | 21,538 | 19,881 (92%) | 73% | 352 |
| | 103 | 17,498 | 17,176 (98%) | 70% | 373 |

All nine reach 80%, and eight have no second under 50%. Behind the built-in proxy, unknown outcomes fell from 5,000 a second to at most 68.

The best is lower than the earlier 24,000 to 36,000, and goodput is lower too. Each generator reads the whole log from these same cores, and there are now 8 or 16 of them and not 3. With four, on other machines, an earlier commit reached 36,000. We did not separate the readers from the machines and the build.
In every run the step to 24,000 already began the pacing, so a run's best may be under what its cores could do. Against the highest best of its proxy's three runs, goodput is 78% to 101%.

### Not solved

- **One run behind nginx** had two seconds at about 43%, with refusals at 20,000 a second. That build had no trace. In an earlier run, such a dip came with a burst of new connections at the leader, which starved its rounds.
- **The first ten seconds** give 7,500 to 25,300 a second. Behind the built-in proxy, up to three of them give about 1,000 or less.
- **Forgeries over HTTP still stop nearly all commits.** With three load machines, `d2ce9ef` gave 422 a second and 17,400 timeouts. The old controller gave 1,244 and 1,500 on the same machines. With eight, `d2ce9ef` gave 265 and 32,100. Each is one run, and none is valid, as the generator was late. Each validator is offered 23,000 requests a second, which is near all that its core can refuse, so we expect that nothing is left for the connections that timeouts cost. Merchants who are no longer paced add to that load. Refusing every write while the queue is stale was not tried.
- **Many readers can unseat a leader that has one core.** After the load, while 16 generators read the log again, the leader changed one to four times in each HAProxy run. Followers logged that its links lagged. It never changed under the load.
- **The pace outlasts a flood by ten seconds.** While the cores have a known limit, the queue counts as at least one wait, so no lull begins until that limit lapses. In the controller's script, the cluster was over capacity for 10.6 s after a flood had ended. Before `ad525a1` it was 0.8 to 2.2 s.

## Not tried

Putting gateways with recent forgeries last would protect merchants fully from forgers who use their own names. But anyone could then demote a gateway by forging in its name.
