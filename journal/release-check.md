# The release check

## Release 0.3.0

The [black-box check](../test/blackbox/README.md) was run on commit `d2ce9ef`, on 7 January 2027, by a model that did not read the product's code. That page gives each promise's source and test, and lists the promises that it does not check.
**No write was lost or doubled, and no read or answer was wrong.** All 63 promises held on one host, and all that were exercised held on separate machines. [What is still open](#what-is-still-open) lists three weaknesses that the check's rules do not judge, and the first of them misses a figure of the manual.

### How it was run

Every run was kept and none was repeated. No limit, timing or workload was changed. The drill has one new promise, that a write for an earlier epoch is refused.

**One host.** Seeds 851 to 856, and 821 and 823, which had [missed promises before](#earlier-builds-of-030), ran two at a time with 31 faults each. The drill's seeds 951 and 952 had 10 faults, a restore, a forced recovery and a removal each.
The 32-core virtual machine had a load average of 7 to 20, against up to 100 when those seeds missed. So seed 823 passing says nothing of a starved host.

**Separate machines, at full size.** Nine validators ran on 4-core virtual machines, with TLS, Ed25519, real syncs, disks really capped at 11 MiB/s, the default bound and 256 MiB of retention. Their data was in a loop file, so that a power cut could drop what was not synced.
Three 8-core machines offered 90,000 single writes a second from 35,300 gateways for 420 s. A sixth of the gateways went through nginx and a sixth through HAProxy, with TLS to the validators. A fourth machine ran the recorder, with both proxies and two outboxes. The rush met 15 faults in turn:

1. A partition of the leader and one more, a partition of the leader in one direction, and a pause of the leader.
2. One disk held to 10 operations a second for 8 s, and then every disk. The first was meant to be the leader's, but its validator was still catching up and could not be given the lead.
3. A power cut to the leader and two more.
4. Four clocks a day ahead, the same four a day behind, and all nine two days ahead for 15 s.
5. A power cut to all nine, with five started 25 s before the rest.
6. A delay of 20 ms with 0.5% loss on every validator, a wipe of the leader, and a partition of three.
7. Five file systems filled for 18 s, and a second power cut to all nine.

`weir bench` checked its own 13,433,811 acknowledged writes against a log of 13,631,218, and found no violation. All six of its readers read every record, and agreed. Its generators were late with 3.8% of the rush's attempts, so the run gives no figure for speed.

### Results

The number in brackets counts the pieces of evidence. In the first row they are the recorder's acknowledgements.

| Promise | One host | Separate machines |
| --- | --- | --- |
| Acknowledged writes survive | held (1,231,210) | held (152,755) |
| No acknowledgement without a majority | held (535,544) | held (16,094) |
| Commits go on without a minority | held (101) | held (6) |
| A majority with no room acknowledges nothing | held (50,843) | not exercised |
| Full disks acknowledge only what they store | held (1,231) | not exercised |
| A full majority refuses with `no_space` | held (221,813) | held, by a separate count (36,150) |
| Reads, commands and trims work on full disks | held (85) | not exercised |
| One order | held (13,668,540) | held (40,125,692) |
| No gaps | held (152,975) | held (119,144) |
| Later writes come later | held (1,168,775) | held (135,781) |
| Default reads are current | held (98,526) | held (28,154) |
| Lookups find acknowledged writes | held (94,478) | held (26,334) |
| `min_position` is honoured | held (51,122) | held (10,315) |
| `min_position` needs no leader | held (2,673) | held (481) |
| A gateway's key finds its own writes | held (33,937) | held (9,269) |
| Ordered writes keep their order | held (97,306) | held (1,973) |
| An ordered request commits a prefix | held (149,167) | held (11,059) |
| An ordered request keeps to its epoch | held (2,359) | held (767) |
| Times never go back | held (1,313,653) | held (13,074,641) |
| Times are true | held (1,121,824) | held (130,284) |
| A wrong clock deletes nothing | held (4) | not exercised |
| Filtered reads miss nothing | held (436,698) | held (19,258) |
| Filtered reads add nothing | held (483,359) | held (1,317,725) |
| Never twice | held (72,398) | held (16,510) |
| A resend gets its first position | held (62,559) | held (12,873) |
| A reused ID is a conflict | held (89,414) | held (23,554) |
| IDs outlive a trim | held (24,203) | held (10,148) |
| `too_old` is true and final | held (12,299) | held (11,193) |
| No ID is forgotten early | held (37,423) | held (24,769) |
| No ID commits again behind the horizon | held (13,869) | held (12,907) |
| Only retention trims | held (18,127) | held (10,638) |
| The log holds only what was sent | held (1,168,775) | held (135,781) |
| A refused attempt never commits | held (4,336,853) | held (1,284,996) |
| Bad writes are rejected, and only those | held (23,896) | held (7,575) |
| Answers carry their status and hint | held (5,682,126) | held (1,469,118) |
| Refusals come at once | held (226,730) | held (86,821) |
| Every write is answered in 5 s | held (906,637) | held (235,222) |
| Light gateways are served | held (14,418) | held (1,804) |
| Heavy gateways share the rest | held (64) | held (8); [not amid faults](#what-is-still-open) |
| The bound holds, as validators count | held (124,127) | held (35,511) |
| The bound holds, as gateways count | held (18,199) | held (159) |
| The backlog drains in 60 s | held (8) | held (1) |
| Every validator comes back whole | held (80) | held (10) |
| Tails are kept alive | held (287) | held (38) |
| Reads need a token | held (5,055) | held (1,486) |
| A validator out of service says so | held (16,031) | held (1,813) |
| A request for another log is refused | held (5,919) | held (1,788) |
| A command takes effect once, and in turn | held (1,330) | held (415) |
| Proxies route around faults | held (234) | held (12) |
| Outboxes get each transfer in once, and in order | held (300,662) | held (91,071) |
| The epoch stays | held (1,376,718) | held (360,431) |
| No crash, and no flood of output | held (217) | held, by a search of the output (31) |

The drill adds these, on one host:

| Promise | Result |
| --- | --- |
| An outbox gets each transfer in once | held (468,850) |
| An ordered outbox keeps its order | held (30,142) |
| A cancelled transfer stays out | held (9,413) |
| A backup holds all that came before it | held (25) |
| Retention waits for the backup | held (18) |
| No epoch begins beside a majority | held (4) |
| A new epoch keeps what it says | held (31,564) |
| A reader is told of a new epoch | held (4) |
| IDs outlive a restore | held (1,536) |
| A write for an earlier epoch is refused | held (40) |
| A removed validator serves nothing | held (8) |

The outbox's own check, in `test/outbox`, passed seeds 0 to 23, with 310,099 transfers, 384 faults and no violation.

| Figure | One host | Separate machines |
| --- | --- | --- |
| Light gateways' writes in at the first attempt | 14,415 of 14,418 | 1,804 of 1,804 |
| Most served heavy gateway against the least | 1.11 to 1.68 | 1.54, which is 20 writes against 13 |
| Refusals' p99 | 1.5 to 1.8 ms, against 1.7 to 2.0 for `/healthz` | 40 ms, against 32 |
| Largest backlog | 845 of 900; 2,936 of 9,000 | 10,248 of 100,000, and 11,083 by the bench's count |
| Time to drain, with light load for the first 6 s and the outboxes still sending | 6.5 to 11.4 s | 6.2 s |
| Resends from behind the horizon that got `too_old`; the others got their first position or a conflict | 8,450 of 13,869 | 8,417 of 12,907 |

### What was not exercised

- Full-size rates were not run on one host. Restores, recoveries and a stall of the leader's disk alone were not run on separate machines.
- The recorder cannot see other machines' files or processes, so two rows there were judged apart. After the first second of full disks, 36,145 new writes got `no_space` and 5 `catching_up`; the only other 17 named a wrong epoch on purpose. In 31 lives no validator exited by itself, or printed over 47 KiB a minute.
- No clock stayed wrong for long enough to be believed, so the promise that reads find wrongly dated records is unchecked from outside.
- Three promises that changed late have no outside check: the delay at which a leader on a thin link is replaced, the exit of a sole voter that was rolled back, and an outbox that finds on another host that its folder was lost.

### After the freeze

One mend followed `d2ce9ef`. Commit `a722a46` changes only the command line: during an upgrade, `weir retention` could undo a limit that had just been set.
The check was repeated with it, on `cc0ebec`, on one host only, with seeds 861 and 862 and the drill's seed 961. All 63 promises held, over 297,450 acknowledgements.

### What is still open

[The scrub can hold a disk that suddenly slows](a-leader-on-a-thin-link.md#two-tests-that-depended-on-timing) for over a second, in the simulation. These three were seen on separate machines.

- **Flooders gain more after an outage than [the manual](../docs/overload.md) allowed on this commit,** which was about ten writes a second more than an obedient gateway. The check judges shares only before the first fault, so this was counted apart, in 20 windows of 20 s. In 17 the better served flooder got at most 7 a second more, or 1.1 to 5.7 times as much. In the three in which an outage of the whole cluster ended, it got 22, 24 and 46 a second more, or up to 48 times as much. The cluster committed about 37,000 a second.
- **Proxies with TLS to the validators stall when a rush begins.** nginx passed little for the first 5 s, and HAProxy for 12 s. Each then carried its sixth. [The handshakes](#handshakes-at-the-proxies) were the cause before. HTTP/2 on the client port would let HAProxy carry many writes on one connection.
- **A validator that has just caught up is slow to start.** After the first power cut to all nine, the five that were started took 13 s to elect a leader. Three replayed their logs in 3 s. The other two had been catching up since an earlier power cut, and the slower one had to replay 576,000 records from its capped disk. After the second power cut, nine took 3 s.

### Readers in the JSON month-end

In the 40-minute JSON run on `d2ce9ef`, sixteen readers followed the whole log from nine validators. Those of six load machines fell over 100 s behind, and so behind the retention of 1 GiB. In the run on `5c7cbe0`, three had missed at most 1.6%; now they missed 8% to 70%.
The cause was not shown. We suspect the lanes: at 90,000 a second, a reader that is 90 ms late counts as a replay, and competing replays share a sixteenth of the cores, which is too little to gain on the log. A limit in time for live readers, in place of 8,192 records, should be tried first.

## Earlier builds of 0.3.0

The check was run in both settings on `5c7cbe0` and on builds before it. None lost or doubled a write. These faults were found:

| Commit | Failure | Cause | Afterwards |
| --- | --- | --- | --- |
| `79d3d9b`, drill seed 902 and separate machines | A lone outbox ended with 289 of 179,641 transfers `too_old`, and none of them in the log. On separate machines it was 62, with no kill of the outbox. | A paced outbox did not send its oldest transfers first. Some waited for 110 s, while later IDs committed and were forgotten. | `397c349` mends it. Ten drills and every later run have shown none. |
| The same, seed 806 | For 5 s of a partition, a third of nginx's writes went to validators that were cut off. | One slow moment took every validator off its first list, and the second list did not move on from a 503. | `f912633` mends it. The fault "a stall in a partition" provokes it on purpose. |
| The same, separate machines | Offered 30,000 writes a second each for 420 s, nginx got 795 a second committed and HAProxy 7. A part that sent directly got 25,000. | The proxies' TLS handshakes with the validators; see below. No earlier load test had TLS there. | `6858487` mends it in part. |
| `6858487`, separate machines | A flooder got 3 to 5 times what an obedient gateway did, at a fair rate of 3 writes a second. | What a flooder took beyond the cap on its debt was forgiven, at each of nine validators. | `f612042` mends it in steady overload. |
| `5c7cbe0`, seed 821 | Almost nothing committed for 3 s while three validators had thin links, though six healthy voters were connected. Both proxies missed their promise with it. | Each of the three led in turn. | `aa462b8` [keeps the lead from them](a-leader-on-a-thin-link.md). |
| The same, seed 823 | Light gateways got 97.9% at the first attempt. | The host had a load average of up to 100. Of 39 refusals, 37 came in a second in which `/healthz` took up to 193 ms. | The manual says that the promise needs cores to spare. |

In the first of those runs on separate machines, refusals' p99 was also 109 ms, against 34 for `/healthz`. It was within the limit in the next two runs, which had no storm of handshakes.

### Handshakes at the proxies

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
On `5c7cbe0` nginx carried its sixth of the rush from the start, and HAProxy after 13 s.

### Where the check did not fit

- **Light gateways at full size.** On `6858487` they got 93.8% at the first attempt. Each asked for about 3 writes a second, which was the whole fair rate, and the manual calls a gateway light under half of it. The same writes now come from three times the gateways. The limit of 98% is unchanged, and a second model reviewed the change.
- **Shares when nobody is short.** With the proxies collapsed, the cluster was barely over capacity. The obedient gateways got 99% of their attempts, a flooder six times as much, and the check called that unfair. The rule was left as it is.
- **Clocks that are believed.** One run on `6858487` kept three validators' clocks a year ahead for 85 s. Every promise about IDs and data held. The four checks of times and filters failed, since they know nothing of the spells of wrong times.

### Found by other means

- Four of 10,000 seeds of the simulation found two faults in [dates](wrong-dates.md). A fifth, and one of 10,000 restores, were [wrong checks](simulation.md).
- A reading of the manual found that an outbox paid twice when its whole folder was an empty mount point, and that a known copy called a committed reference unknown. The check for old copies now covers the first case too. To ask the log for any ID of the gateway was the other option, but it would have stopped every second outbox of a name.
- A benchmark found that retries refused with `lookups_busy` counted as demand, and slowed new writes by up to a fifth.
- A 40-minute run ended with the bench's violation `unreadable`. Its last read asked for each trimmed stretch in turn, beside a lost machine, so it read nothing for too long. All eight validators then gave the same 8,876,876 records. The bench now skips what is trimmed.

## Earlier releases

The same check passed on `9bed154` for 0.1.0, and on `cb85d07` for 0.2.0, each on one host and on separate machines at up to 13,000 writes a second. These faults were found on the way:

| Commit | Failure | Cause | Fix |
| --- | --- | --- | --- |
| `b2b8f54`, seed 303 | A full majority said `no_space` only after 1.6 s. Eight seeds had passed. | Free space was measured in turn with trims and checkpoints, which can wait seconds for a busy disk. | `922e135` measures it apart. The same seed then took 0.17 s, and the new timing showed [three more faults](simulation.md#found-by-a-change-of-timing). |
| `378c335`, separate machines | 95.9% of light writes got in at the first attempt. | The window had sunk to its least size, and only gateways with no recent write met the least credit. | `9bed154` gives it to any gateway under an eighth of the fair rate. |
| `7b53e56`, separate machines | A flooder got 6.3 times as much as an obedient gateway. No run on one host showed it. | Gateways that paused after a refusal did not count as demand. | The three commits below count them. |
| The same | A validator that had just caught up saved nothing for 22 s. After a power cut it replayed its log for 19 s, and the majority needed it. | It saved less often while catching up. | `efa022c` shortened it to 14 s. |
| The same | Under a leader that had restarted in the rush, 97% of new writes with random IDs were refused for 20 s. | The ID filters are [not saved](../docs/ids.md). | None in 0.2.0. |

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
