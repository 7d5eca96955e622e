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
So a validator that lacks the cores even to read and refuse what arrives still loses goodput. [Sizing](../docs/overload.md#sizing) says how many it needs.

## Not tried

Putting gateways with recent forgeries last would protect merchants fully from forgers who use their own names. But anyone could then demote a gateway by forging in its name.
