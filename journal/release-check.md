# The release check

## Release 0.3.0

The [black-box check](../test/blackbox/README.md) was run on commit `5c7cbe0`, on 7 January 2027, by a model that did not read the product's code. That page gives each promise's source and test.
**No write was lost or doubled, and no read or answer was wrong.** Of its 62 promises, three that concern time were missed on one host, in two of eight seeds. The check found four faults on earlier commits; two are mended, and two in part. [What is still open](#what-is-still-open) lists the rest.

### How it was run

**One host.** Seeds 821 to 828, two at a time, with 31 faults each, and the drill's seeds 921 to 924, with 10 faults, a restore, a forced recovery and a removal each. Other work kept the 32-core virtual machine very busy, with a load average of up to 100. Every run was kept.

**Separate machines, at full size.** Nine validators ran on 4-core virtual machines, with TLS, Ed25519, real syncs, disks really capped at 11 MiB/s, the default bound and 256 MiB of retention.
Three 8-core machines offered 90,000 single writes a second from 35,300 gateways for 420 s. A sixth of the gateways went through nginx and a sixth through HAProxy, with TLS to the validators. A fourth machine ran the recorder, with both proxies and two outboxes. The rush met 15 faults in turn:

1. A partition of the leader and one more, a partition of the leader in one direction, and a pause of the leader.
2. The leader's disk held to 10 operations a second for 8 s, and then every disk.
3. A power cut to the leader and two more.
4. Four clocks a day ahead, the same four a day behind, and all nine two days ahead for 15 s.
5. A power cut to all nine, with five started 25 s before the rest.
6. A delay of 20 ms with 0.5% loss on every machine, a wipe of one, and a partition of three.
7. Five file systems filled, and a second power cut to all nine.

`weir bench` checked its own 13,843,358 acknowledged writes against a log of 14,050,355, and found no violation. Two of its six readers fell behind retention, and missed 1.0% and 1.5% of the log. Its generators were late around the faults, so the run gives no figure for speed.

### Results

The number in brackets counts the pieces of evidence. In the first row they are the recorder's acknowledgements.

| Promise | One host | Separate machines |
| --- | --- | --- |
| Acknowledged writes survive | held (1,093,675) | held (152,284) |
| No acknowledgement without a majority | held (450,673) | held (10,976) |
| Commits go on without a minority | **missed once** in 109 | held (6) |
| A majority with no room acknowledges nothing | held (66,963) | not exercised |
| Full disks acknowledge only what they store | held (772) | not exercised |
| A full majority refuses with `no_space` | held (197,539) | held, by a separate count (10,684) |
| Reads, commands and trims work on full disks | held (84) | not exercised |
| One order | held (14,161,188) | held (42,558,277) |
| No gaps | held (154,583) | held (121,983) |
| Later writes come later | held (1,036,771) | held (136,031) |
| Default reads are current | held (96,807) | held (28,680) |
| Lookups find acknowledged writes | held (95,444) | held (25,596) |
| `min_position` is honoured | held (55,862) | held (10,123) |
| `min_position` needs no leader | held (2,772) | held (632) |
| A gateway's key finds its own writes | held (33,988) | held (9,128) |
| Ordered writes keep their order | held (74,596) | held (1,873) |
| An ordered request commits a prefix | held (122,925) | held (11,322) |
| An ordered request keeps to its epoch | held (2,418) | held (783) |
| Times never go back | held (1,134,147) | held (13,468,531) |
| Times are true | held (992,393) | held (130,652) |
| A wrong clock deletes nothing | held (8) | not exercised |
| Filtered reads miss nothing | held (405,226) | held (17,565) |
| Filtered reads add nothing | held (439,756) | held (1,372,446) |
| Never twice | held (67,852) | held (16,325) |
| A resend gets its first position | held (56,213) | held (12,390) |
| A reused ID is a conflict | held (80,990) | held (22,749) |
| IDs outlive a trim | held (15,130) | held (10,036) |
| `too_old` is true and final | held (9,290) | held (11,503) |
| No ID is forgotten early | held (30,368) | held (25,056) |
| No ID commits again behind the horizon | held (10,052) | held (13,415) |
| Only retention trims | held (13,490) | held (11,167) |
| The log holds only what was sent | held (1,036,771) | held (136,031) |
| A refused attempt never commits | held (3,561,599) | held (1,268,721) |
| Bad writes are rejected, and only those | held (23,458) | held (7,506) |
| Answers carry their status and hint | held (4,762,562) | held (1,452,217) |
| Refusals come at once | held (180,135) | held (91,188) |
| Every write is answered in 5 s | held (796,881) | held (235,174) |
| Light gateways are served | **missed in one seed** of 8, with 97.9% | held (1,789) |
| Heavy gateways share the rest | held (64) | held (8); [not after faults](#what-is-still-open) |
| The bound holds, as validators count | held (123,535) | held (37,440) |
| The bound holds, as gateways count | held (21,957) | held (585) |
| The backlog drains in 60 s | held (8) | held (1) |
| Every validator comes back whole | held (80) | held (10) |
| Tails are kept alive | held (296) | held (53) |
| Reads need a token | held (5,435) | held (1,555) |
| A validator out of service says so | held (13,844) | held (503) |
| A request for another log is refused | held (5,956) | held (1,830) |
| A command takes effect once, and in turn | held (1,255) | held (419) |
| Proxies route around faults | **missed twice** in 250, in that one outage | held (12) |
| Outboxes get each transfer in once, and in order | held (223,573) | held (92,867) |
| The epoch stays | held (1,213,141) | held (357,194) |
| No crash, and no flood of output | held (239) | held, by a search of the output |

The drill adds these, on one host:

| Promise | Result |
| --- | --- |
| An outbox gets each transfer in once | held (540,497) |
| An ordered outbox keeps its order | held (39,781) |
| A cancelled transfer stays out | held (10,936) |
| A backup holds all that came before it | held (56) |
| Retention waits for the backup | held (40) |
| No epoch begins beside a majority | held (8) |
| A new epoch keeps what it says | held (76,356) |
| A reader is told of a new epoch | held (8) |
| IDs outlive a restore | held (2,917) |
| A removed validator serves nothing | held (16) |

| Figure | One host | Separate machines |
| --- | --- | --- |
| Light gateways' writes in at the first attempt | 97.9% in one seed, and 99.2% to 100% in the others | 100% |
| Most served heavy gateway against the least | 1.14 to 1.50 | 1.73, which is 19 writes against 11 |
| Refusals' p99 | 19 to 52 ms, against 24 to 63 for `/healthz` | 29 ms, against 31 |
| Largest backlog | 851 of 900; 3,441 of 9,000 | 17,851 of 100,000 |
| Time to drain, with light load for the first 6 s and the outboxes still sending | 6.4 to 12.6 s | 6.1 s |
| Resends from behind the horizon that got `too_old`; the others got their first position or a conflict | 6,220 of 10,052 | 8,742 of 13,415 |

Full-size rates were not run on one host, nor restores on separate machines.

On `6858487`, one more run kept all three of its validators' clocks a year ahead for 85 s, long enough to be believed. Every promise about IDs and data held. The four checks of times and filters failed, since they know nothing of the [spells of wrong times](../docs/searching.md#wrong-clocks) that the manual describes. So the promise that reads find wrongly dated records is unchecked from outside.

### What failed on the way

| Commit | Failure | Cause | Afterwards |
| --- | --- | --- | --- |
| `79d3d9b`, drill seed 902 and separate machines | A lone outbox ended with 289 of 179,641 transfers `too_old`, and none of them in the log. On separate machines it was 62, with no kill of the outbox. | A paced outbox did not send its oldest transfers first. Some waited for 110 s, while later IDs committed and were forgotten. | `397c349` mends it. Ten drills and every later run have shown none. |
| The same, seed 806 | For 5 s of a partition, a third of nginx's writes went to validators that were cut off. | One slow moment took every validator off its first list, and the second list did not move on from a 503. | `f912633` mends it. The fault "a stall in a partition" provokes it on purpose. |
| The same, separate machines | Offered 30,000 writes a second each for 420 s, nginx got 795 a second committed and HAProxy 7. A part that sent directly got 25,000. | The proxies' TLS handshakes with the validators; see below. No earlier load test had TLS there. | `6858487` mends it in part. |
| `6858487`, separate machines | A flooder got 3 to 5 times what an obedient gateway did, at a fair rate of 3 writes a second. | What a flooder took beyond the cap on its debt was forgiven, at each of nine validators. | `f612042` mends it in steady overload. |

In the first of those runs on separate machines, refusals' p99 was also 109 ms, against 34 for `/healthz`. It was within the limit in both later runs, which had no storm of handshakes.

#### Handshakes at the proxies

Each waiting write holds a connection to a validator. When waits jump, a proxy starts thousands of handshakes in its event loop. Timeouts and failed health checks then close the connections, so it never finishes.

These trials had three validators whose disks take 16,300 writes a second, and a proxy of two workers (nginx 1.22 or HAProxy 2.6, with OpenSSL 3.0). The load was 8,300 a second for 6 s, and then 25,000. Most were run once, on a busy host, so they show only large differences.

| Settings | nginx, commits a second | HAProxy |
| --- | --- | --- |
| No TLS to the validators | 16,300 throughout | 16,300 throughout |
| TLS, as shipped in 0.2.0 | About 800 | About 4 |
| Eight workers | Recovers after 5 s | Under 200 |
| TLS 1.2 alone, which resumes sessions more cheaply | Survives the start, but not the jump | 0 |
| Longer timeouts, and no closing when a gateway gives up | Swings between 0 and 16,000 | |
| The same with `multi_accept` and `reuseport` | 0 | |
| Asking for HTTP/2 | | About 250; the API is HTTP/1.1 |
| TLS 1.2 and a longer time to connect, with no bound on the pool or one of 1,024 | Swings | Under 2,500 |
| **TLS 1.2, a longer time to connect, and a pool of 512** (three runs) | Recovers within 7 s, though one run fell again at its end | Swings around 8,000 to 11,000 |

The last row is shipped. A longer read timeout helped nginx further, but that timeout is how it finds a paused validator. The first guess was the gateways' timeout of one second; with ten seconds both proxies still collapsed.
In the final run nginx carried its sixth of the rush from the start, and HAProxy after 13 s.

#### Where the check did not fit

- **Light gateways at full size.** On `6858487` they got 93.8% at the first attempt. Each asked for about 3 writes a second, which was the whole fair rate, and the manual calls a gateway light under half of it. The same writes now come from three times the gateways. The limit of 98% is unchanged, and a second model reviewed the change.
- **Shares when nobody is short.** With the proxies collapsed, the cluster was barely over capacity. The obedient gateways got 99% of their attempts, a flooder six times as much, and the check called that unfair. The rule was left as it is.

### After the freeze

Five faults were mended after `5c7cbe0`, on which the figures were measured.

- Four of 10,000 seeds of the simulation found two faults in [dates](wrong-dates.md). A fifth, and one of 10,000 restores, were [wrong checks](simulation.md). On `0081ab8`, 10,000 seeds of each pass.
- A reading of the manual found that an outbox paid twice when its whole folder was an empty mount point, and that a known copy called a committed reference unknown. A folder's first tag now comes from its host and path, so the check for old copies covers the first case too. To ask the log for any ID of the gateway was the other option, but it would have stopped every second outbox of a name.
- A benchmark found that retries refused with `lookups_busy` counted as demand, and slowed new writes by up to a fifth.

The black-box check was then repeated on one host, on `0081ab8`, with seeds 831 and 832 and the drill's seed 931. Every promise that they exercised held, over 300,989 acknowledged writes; two were not exercised. The outbox's own check passed 24 seeds.

The 40-minute JSON run ended with the bench's violation `unreadable`. Its last read began at position 1, and asked for each of the trimmed stretches in turn, beside a lost machine, so it read nothing for too long. All eight validators then gave the same 8,876,876 retained records. The bench now skips what is trimmed; that was not tried at this size.

### What is still open

- **An election can choose a validator on a thin link.** In seed 821 the links of three validators were capped at 0.5 Mbit/s, and each of the three led in turn. Almost nothing committed in the fault's 3 s, though six healthy voters were connected. Both proxies' misses are this outage.
- **Light gateways need cores to spare.** In seed 823, 37 of their 39 refusals came in one second, in which `/healthz` also took up to 193 ms.
- **Flooders gain after faults.** On separate machines they got 1.1 to 1.2 times an obedient gateway's rate in three windows of steady overload. In windows after a stalled disk, a power cut and wrong clocks they got 2.2, 4.4 and 4.6 times, or at most 12 writes a second. The check judges shares only before the first fault.
- **HAProxy with TLS to the validators** still loses much of a sudden rush. HTTP/2 on the client port would let it carry many writes on one connection.

## Earlier releases

The same check passed on `9bed154` for 0.1.0, and on `cb85d07` for 0.2.0, each on one host and on separate machines at up to 13,000 writes a second. These faults were found on the way:

| Commit | Failure | Cause | Fix |
| --- | --- | --- | --- |
| `b2b8f54`, seed 303 | A full majority said `no_space` only after 1.6 s. Eight seeds had passed. | Free space was measured in turn with trims and checkpoints, which can wait seconds for a busy disk. | `922e135` measures it apart. The same seed then took 0.17 s, and the new timing showed [three more faults](simulation.md#found-by-a-change-of-timing). |
| `378c335`, separate machines | 95.9% of light writes got in at the first attempt. | The window had sunk to its least size, and only gateways with no recent write met the least credit. | `9bed154` gives it to any gateway under an eighth of the fair rate. |
| `7b53e56`, separate machines | A flooder got 6.3 times as much as an obedient gateway. No run on one host showed it. | Gateways that paused after a refusal did not count as demand. | The three commits below count them. |
| The same | A validator that had just caught up saved nothing for 22 s. After a power cut it replayed its log for 19 s, and the majority needed it. | It saved less often while catching up. | `efa022c` shortened it to 14 s. |
| The same | Under a leader that had restarted in the rush, 97% of new writes with random IDs were refused for 20 s. | The ID filters are [not saved](../docs/ids.md#what-each-kind-of-id-costs). | None in 0.2.0. |

Even shares cost commit rate among eight heavy gateways. These windows are from rushes with no faults on separate machines, run one commit after another:

| Commit | Windows | Flooder against the least served obedient gateway | Windows over the limit of 2 | Heavy gateways' commits a second, median (range) |
| --- | --- | --- | --- | --- |
| `0017629` | 8 | 1.4 to 6.6 | 6 | 4,760 (3,970 to 5,140) |
| `d8ae69c` | 12 | 1.2 to 2.1 | 2 | 4,390 (3,540 to 5,480) |
| `cb7dc7d` | 12 | 1.2 to 1.5 | 0 | 3,680 (3,090 to 4,270) |
| `cb85d07` | 10 | 1.2 to 1.7 | 0 | 3,460 (3,160 to 4,320) |

The check itself was wrong three times:

- It called any acknowledgement on full disks a violation, but a validator's reserve lets it store a little more. Since `822b0ba` it finds each such write in five validators' files.
- It took a flooder that got all it asked for as the least served gateway. `4a177ae` leaves such a flooder out of the minimum.
- It blamed a validator on a thin link for writes that it took after the cap had gone. The cap had also held up the clients' requests.
