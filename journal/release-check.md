# The release check

## Release 0.2.0

The [black-box check](../test/blackbox/README.md) was run on commit `2a90a76`, on 6 January 2027. **It did not pass.** Of its 47 promises, the two on fairness broke, on a machine that was short of cores. The other 45 held, including every promise about data.
On `951112a`, four commits earlier, the same two broke, and so did the one on validators that are out of service.

Flow control was then changed so that light gateways keep their credit in a small queue. On that code, at a load average of 35 to 50, seeds 402, 404 and 409 and the quick run broke no promise, and between them exercised all 47.
Light gateways got 99.0% to 100%, and the most served heavy gateway had 1.34 to 1.53 times the least. The heavily loaded runs were not repeated. The tables below are of the earlier commits.

**Separate machines were not covered.** So these runs do not show that syncs are real, and include no power cut.

### How it was run

Six or seven seeds ran at a time on one 32-core virtual machine, beside unrelated work. No limit was changed, and every run that finished is counted.

| Commit | Seeds | Load average | `/healthz`, p99 | Light writes in at the first attempt (limit 98%) | Most served heavy gateway against the least (limit 2) |
| --- | --- | --- | --- | --- | --- |
| `951112a` | 1 (quick), 3, 401 to 404, 406 | 34 to 112 | 19 to 25 ms | 98.7% to 99.9%, and 95.4% in seed 404 | 1.64 to 1.82 |
| `951112a` | 407 to 412 | 100 to 154 | 52 to 65 ms | 83.5% to 97.3% | 2.29 to 4.41 |
| `951112a` | 413, 415 to 418 | 111 to 209 | 126 to 154 ms | 90.6% to 96.8% | 1.68 to 2.19 |
| `2a90a76` | 1 (quick), 402, 407, 409, 410 | 53 to 221, and 150 or more while fairness was judged | 58 to 80 ms | 83.7% to 100% | 1.77 to 3.17 |

Seed 414 on `951112a` and seed 404 on `2a90a76` never began, because another process took a port after the check had chosen it.

### Results

| Promise | Check | `2a90a76`: evidence | Result | `951112a`: evidence | Result |
| --- | --- | ---: | --- | ---: | --- |
| Acknowledged writes survive | Each is at its position, byte for byte, in the final reading; if trimmed by then, in an earlier one | 619,437 | held | 2,607,592 | held |
| No acknowledgement without a majority | Nothing new is acknowledged by a cut-off minority, or while a majority is paused, or sooner than a majority's sync | 175,156 | held | 558,560 | held |
| Commits go on without a minority | New writes commit in the last second of each minority fault of 3 s or more | 45 | held | 184 | held |
| A majority with no room acknowledges nothing | Nothing new is acknowledged while five logs gain no byte | 97,899 | held | 208,630 | held |
| Full disks acknowledge only what they store | Each new write acknowledged while a majority is full is in five validators' files before the space returns | 398 | held | 1,401 | held |
| A full majority refuses with `no_space` | After the first second every new write is refused, with that reason, `no_leader` or `catching_up`; and `no_space` is among them | 167,867 | held | 612,027 | held |
| Reads, commands and trims work on full disks | With reserves, every validator serves a default read, a gateway is added and, with retention, a trim commits. The run fails unless writes and the reserves are back within 10 s of the space | 47 | held | 184 | held |
| One order | All acknowledgements, pages, tails and lookups agree on each position | 6,626,891 | held | 27,535,822 | held |
| No gaps | Pages and tails run on from where they were asked, and `next` fits | 62,049 | held | 254,093 | held |
| Later writes come later | A write comes after all that was known to be committed when it was first sent | 602,899 | held | 2,546,248 | held |
| Default reads are current | `last` covers all that anyone had been told before the read began | 37,395 | held | 153,221 | held |
| Lookups find acknowledged writes | Through any validator, with or without `min_position` | 41,613 | held | 170,763 | held |
| `min_position` is honoured | `last` is at least that | 23,466 | held | 95,215 | held |
| `min_position` needs no leader | A validator with no session serves what it has applied | 1,214 | held | 4,599 | held |
| A gateway's key finds its own writes | As a lookup with a token would. Another key gets `bad_signature` | 14,385 | held | 59,780 | held |
| Ordered writes keep their order | Each one in the log comes after the write that it follows, and is absent if that one is | 38,018 | held | 136,244 | held |
| An ordered request commits a prefix | No `committed` follows another outcome in a request, and nothing new commits in a sequence after a refused or invalid write. Some writes do commit behind another request | 57,841 | held | 213,375 | held |
| An ordered request keeps to its epoch | One that names another epoch commits nothing, and no other is told `wrong_epoch` | 1,007 | held | 4,154 | held |
| Times never go back | Every reader gives a position the same time, and the times rise with the positions | 588,652 | held | 2,492,113 | held |
| Times are true | Each is within a second of the span from the write's first sending to the first word of its position, plus the two seconds of the fault that moves all clocks. Before the faults, every record has one | 588,652 | held | 2,492,113 | held |
| A wrong clock deletes nothing | With a retention of an hour, clocks that are days out cause no trim | 6 | held | 12 | held |
| Filtered reads miss nothing | A page or tail has every match below its `next`, or in the whole log if it says `done`. Trimmed records count, and so do those with no time that may belong | 231,777 | held | 876,776 | held |
| Filtered reads add nothing | Only matches, in order. `trimmed` is not said while a record dated before `since` is held | 232,108 | held | 878,229 | held |
| Never twice | An ID has one position, and is acknowledged as new at most once | 30,433 | held | 124,183 | held |
| A resend gets its first position | With `duplicate`, even after a revocation | 18,690 | held | 78,812 | held |
| A reused ID is a conflict | It names the holder's position, and no other write is called one | 19,739 | held | 78,429 | held |
| IDs outlive a trim | The last two, for trimmed positions | 5,710 | held | 24,015 | held |
| Only retention trims | Without it nothing goes, and `trimmed` is said only below the first position | 6,051 | held | 28,276 | held |
| The log holds only what was sent | Every record is a valid write that had been sent by then | 602,899 | held | 2,546,248 | held |
| A refused attempt never commits | Another attempt accounts for each refused write in the log | 1,504,557 | held | 5,441,873 | held |
| Bad writes are rejected, and only those | Each flaw gets its reason, a bad write spoils no batch, and a new or revoked key counts at once | 9,797 | held | 39,424 | held |
| Answers carry their status and hint | Outcome, reason, HTTP status, `retry_after_ms` and `Retry-After` fit the table | 2,165,048 | held | 8,218,187 | held |
| Refusals come at once | Their p99 is within 50 ms of that of `/healthz`. Only unbatched `over_capacity` and `over_share` refusals are timed | 76,605 | held | 255,233 | held |
| Every write is answered in 5 s | Within 6 s | 492,574 | held | 1,887,179 | held |
| Light gateways are served | 98% at the first attempt, in overload without faults | 8,103 | **broken** in 3 of 5 | 29,758 | **broken** in 12 of 18 |
| Heavy gateways share the rest | The least served gets half as much as the most, flooders included | 40 | **broken** in 4 of 5 | 144 | **broken** in 8 of 18 |
| The bound holds, as validators count | The sum of their backlogs and unresolved writes, in writes and bytes | 48,818 | held | 204,017 | held |
| The bound holds, as gateways count | Accepted writes that were waiting at one time, less 250 ms at each end | 11,542 | held | 92,277 | held |
| The backlog drains in 60 s | From the end of the rush and the faults | 5 | held | 18 | held |
| Every validator comes back whole | With no command, each votes again and serves the whole log | 44 | held | 174 | held |
| Tails are kept alive | No silence of over 6 s | 160 | held | 669 | held |
| Reads need a token | An unknown one gets 401 | 2,084 | held | 9,114 | held |
| A validator out of service says so | After 6 s cut off or on a thin link, it fails `/readyz`, and refuses writes with the scope `validator` | 9,257 | held | 26,490 | **broken** in 1 of 18 |
| A request for another log is refused | With 503 and no epoch, and its write never commits. One that names the right log is never told `wrong_log` | 2,532 | held | 10,150 | held |
| A command takes effect once, and in turn | With tickets, a repeat gets its first answer, one that was held back is rejected, and the later command's setting stays | 474 | held | 1,892 | held |
| The epoch stays | On every answer to a write | 501,203 | held | 1,923,544 | held |
| No crash, and no flood of output | No validator exits by itself, or prints over 100 KiB a minute, averaged over its process's life. A life under a minute counts as one | 124 | held | 494 | held |

The check's README lists the promises that it does not check. Among the new ones are the outbox, the speed of late retries, and the upgrade from 0.1.0.

### What is still open

- **Fairness.** The failures grow with the machine's load, but load does not explain them all: seed 404 served 95.4% of light writes while `/healthz` mostly answered within 10 ms. `2a90a76` has a change aimed at that, and no whole run of it was made on a quiet machine. One steady overload of it, at a load average of about 50, gave a ratio of 1.65.
- **A follower on a thin link can return early.** In seed 402 it was ready again for 1.1 s while its link was still capped, just after commits had stalled. [Overload](../docs/overload.md#a-validator-on-a-slow-link) allows that, but the guarantees said "until the fault ends", and the check holds it to those words.

### What failed on the way

| Commit | Failure | Afterwards |
| --- | --- | --- |
| `5136c56`, seeds 401 to 404 | Flooders got over twice as much as obedient gateways, which were told a pace of 200 a second and served about 95. Side by side, `c815aac` gave flooders 1.4 times as much, and its child `6f73c10`, the new controller, over 2. | `0fd3663` still failed in seven runs of seven, at a load average of 200. `2434601` held in seven of seven, at about 40. |
| `5136c56`, seed 3 | After all nine were killed, the new leader took in 7,733 writes, over 4 s of its disk. No new write committed for 3 s. | Not seen since `0fd3663`. |
| `c4dfa3a`, seed 406 | With the leader and two more paused, one election failed and the next began 1.75 s later. No new write committed for 3 s. | Seen once. `f006557` changed how elections begin. |
| `2434601`, seeds 3 and 402 | Light gateways got 96.8% and 95.7% in at the first attempt. | `951112a` and `0a421dc` are aimed at it. It is still open. |

## Release 0.1.0

The [black-box check](../test/blackbox/README.md) was run on commit `9bed154`, on 5 January 2027. No promise that it checks was broken. It had failed twice on the way, and each time the product was changed and the whole check run again.

### How it was run

**One host.** Seeds 301 to 308 and 325 to 332, eight at a time on a 32-core virtual machine. Half had retention, and half had a bound of 900. Every run was kept, and the evidence is their sum.

**Separate machines.** Nine validators on 2-core virtual machines and a tenth to record, with TLS, real syncs, a bound of 9,000 and 60 s of retention. Disks were capped at 2 MiB/s, which gave 570 to 750 commits a second. One rush of 261 s met these faults in turn:

| Fault | Gap in acknowledgements | All nine current, after the fault was undone |
| --- | --- | --- |
| A partition of four, the leader among them | 0.44 s | 4 s |
| The same in one direction only | 0.46 s | 5 s |
| A paused leader | 0.48 s | 3 s |
| A power cut to all nine, with five started first | 9.2 s | 10 s |
| A power cut to the leader and three more | 0.49 s | 8 s |
| The leader's machine replaced with an empty one | 0.26 s | 13 s |

After the cut to all nine, a leader came 5.6 s after the fifth validator was serving. Two earlier runs saw 8 and 9 s. The cause is not known.

### Results

| Promise | Check | One host: evidence | Result | Separate machines: evidence | Result |
| --- | --- | ---: | --- | ---: | --- |
| Acknowledged writes survive | Each is at its position, byte for byte, in the final reading; if trimmed by then, in an earlier one | 1,619,179 | held | 245,376 | held |
| No acknowledgement without a majority | Nothing new is acknowledged by a cut-off minority, or while a majority is paused, or sooner than a majority's sync | 587,557 | held | 71,919 | held |
| Commits go on without a minority | New writes commit in the last second of each minority fault of 3 s or more | 91 | held | 4 | held |
| A majority with no room acknowledges nothing | Nothing new is acknowledged while five logs gain no byte | 248,854 | held | 0 | not exercised |
| Full disks acknowledge only what they store | Each new write acknowledged while a majority is full is in five validators' files before the space returns | 1,429 | held | 0 | not exercised |
| A full majority refuses with `no_space` | After the first second every new write is refused, with that reason, `no_leader` or `catching_up`; and `no_space` is among them | 660,322 | held | 0 | not exercised |
| Reads, commands and trims work on full disks | With reserves, every validator serves a default read, a gateway is added and, with retention, a trim commits. The run fails unless writes and the reserves are back within 10 s of the space | 168 | held | 0 | not exercised |
| One order | All acknowledgements, pages, tails and lookups agree on each position | 17,544,946 | held | 1,762,740 | held |
| No gaps | Pages and tails run on from where they were asked, and `next` fits | 169,548 | held | 29,448 | held |
| Later writes come later | A write comes after all that was known to be committed when it was first sent | 1,575,533 | held | 235,216 | held |
| Default reads are current | `last` covers all that anyone had been told before the read began | 97,303 | held | 18,085 | held |
| Lookups find acknowledged writes | Through any validator, with or without `min_position` | 103,088 | held | 21,597 | held |
| `min_position` is honoured | `last` is at least that | 62,699 | held | 9,943 | held |
| `min_position` needs no leader | A validator with no session serves what it has applied | 3,456 | held | 479 | held |
| Never twice | An ID has one position, and is acknowledged as new at most once | 72,272 | held | 11,040 | held |
| A resend gets its first position | With `duplicate`, even after a revocation | 48,324 | held | 7,804 | held |
| A reused ID is a conflict | It names the holder's position, and no other write is called one | 54,685 | held | 9,662 | held |
| IDs outlive a trim | The last two, for trimmed positions | 13,511 | held | 4,993 | held |
| Only retention trims | Without it nothing goes, and `trimmed` is said only below the first position | 13,574 | held | 4,417 | held |
| The log holds only what was sent | Every record is a valid write that had been sent by then | 1,575,533 | held | 235,216 | held |
| A refused attempt never commits | Another attempt accounts for each refused write in the log | 4,382,098 | held | 1,367,941 | held |
| Bad writes are rejected, and only those | Each flaw gets its reason, a bad write spoils no batch, and a new or revoked key counts at once | 23,018 | held | 4,580 | held |
| Answers carry their status and hint | Outcome, reason, HTTP status, `retry_after_ms` and `Retry-After` fit the table | 6,093,669 | held | 1,625,402 | held |
| Refusals come at once | Their p99 is within 50 ms of that of `/healthz`. Only unbatched `over_capacity` and `over_share` refusals are timed | 199,022 | held | 65,890 | held |
| Every write is answered in 5 s | Within 6 s | 1,261,593 | held | 249,812 | held |
| Light gateways are served | 98% at the first attempt, in overload without faults | 28,727 | held | 1,799 | held |
| Heavy gateways share the rest | The least served gets half as much as the most, flooders included | 128 | held | 8 | held |
| The bound holds, as validators count | The sum of their backlogs and unresolved writes, in writes and bytes | 141,473 | held | 22,133 | held |
| The bound holds, as gateways count | Accepted writes that were waiting at one time, less 250 ms at each end | 114,606 | held | 179 | held |
| The backlog drains in 60 s | From the end of the rush and the faults | 16 | held | 1 | held |
| Every validator comes back whole | With no command, each votes again and serves the whole log | 160 | held | 10 | held |
| Tails are kept alive | No silence of over 6 s | 564 | held | 18 | held |
| Reads need a token | An unknown one gets 401 | 5,642 | held | 1,014 | held |
| The epoch stays | On every answer to a write | 1,287,016 | held | 250,793 | held |
| No crash, and no flood of output | No validator exits by itself, or prints over 100 KiB a minute, averaged over its process's life. A life under a minute counts as one | 450 | held | 0 | not exercised |

On separate machines the last promise was checked by hand: no validator exited by itself, logged an error, or printed more than 5 KB in all.

| Figure | One host | Separate machines |
| --- | --- | --- |
| Light gateways' writes in at the first attempt | 99.9% to 100% | 100% |
| Refusals' p99 | 2.1 to 2.8 ms | 8.2 ms, against 9.8 for `/healthz` |
| Largest backlog | 840 of 900; 2,996 of 9,000 | 2,039 of 9,000 |
| Time to drain | 0.5 to 2.7 s | 6.2 s, of which 6 had light load |
| From a full majority to the first `no_space` | 0.01 to 0.24 s | |
| A flooder's commits against the average obedient heavy gateway's | 1.26 to 1.52 times | 1.36 times |

- **Light gateways are judged in steady overload.** Around faults they do worse: 95% in the 20 s around the paused leader. The limit was lowered from 99% to 98% at an earlier check, to follow the README.
- **Ignoring hints pays a little.** The check allows a factor of two, so it does not test that a flooder gets no more than its share. The manual had said 1.4 times at most, and now gives the measured range.

Both README commands passed in a fresh clone of the same code, with empty module and build caches, on 2 cores. The bench took under two minutes with its build, and the tests under thirteen.

### What failed on the way

| Commit | Failure | Cause | Fix |
| --- | --- | --- | --- |
| `b2b8f54`, seed 303 | A full majority said `no_space` only after 1.6 s. Seeds 201 to 208 had passed. | Free space was measured in turn with trims and checkpoints, which can wait seconds for a busy disk. | `922e135` measures it apart. The same seed then took 0.17 s. |
| `378c335`, separate machines | 95.9% of light writes got in at the first attempt. | The window had sunk to its least size, and only gateways with no recent write met the least credit. | `9bed154` gives it to any gateway under an eighth of the fair rate. [The small window](flow-laws.md#a-window-that-the-fair-rate-keeps-small) remains. |

The first fix changed the simulation's schedules, which showed [three more faults](simulation.md#found-by-a-change-of-timing).

One rule of the check was itself wrong, and was replaced in `822b0ba`. It had called any acknowledgement on full disks a violation, but a validator's reserve lets it store a little more. The rule now finds each such write in five validators' files.
