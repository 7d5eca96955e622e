# The release check

## Release 0.2.0

The [black-box check](../test/blackbox/README.md) was run on commit `cb85d07`, on 6 January 2027, by a model that did not read the product's code. **None of its 57 promises was broken.** All were exercised on one host, and most on separate machines too.
It had failed on the release candidate, `7b53e56`. The fix for that costs commit rate when only a few gateways are heavy, which is [still open](#what-is-still-open).

### How it was run

**One host.** Seeds 621 to 624, two at a time on an 8-core virtual machine, and the drill's seeds 721 and 722 on a busy 32-core one.

**Separate machines.** Nine validators on 2-core virtual machines and an 8-core one to record, with TLS, real syncs, a bound of 9,000 and an hour of retention. Disks were really capped at 2 MiB/s, and the page caches were emptied every 5 s, so retries of old writes met a cold disk.
One rush of 410 s offered about 13,000 writes a second, and met these faults in turn. The leader was moved beforehand, so that most of them hit it.

1. A partition of four, and then one of two in one direction only.
2. A pause of one, and a power cut to four.
3. A power cut to all nine, with five started 30 s before the rest.
4. A delay of 40 ms with 0.5% loss on every machine, and then a cap of 4 Mbit/s on one.
5. Four clocks a day ahead, the same four a day behind, and then all nine a day ahead for 15 s.
6. One disk capped at 10 operations a second, and then five file systems filled.
7. A second power cut to all nine, and one validator wiped.

A second rush, of 170 s, had 40 s of retention. One validator was down for 70 s, three were cut off, one restarted with its clock a day behind, and power was cut to all nine.

### Results

The number in brackets counts the pieces of evidence, over all seeds or both rushes.

| Promise | Check | One host | Separate machines |
| --- | --- | --- | --- |
| Acknowledged writes survive | Each is at its position, byte for byte, in the final reading; if trimmed by then, in an earlier one | held (578,171) | held (1,787,261) |
| No acknowledgement without a majority | Nothing new is acknowledged by a cut-off minority, or while a majority is paused, or sooner than a majority's sync | held (145,773) | held (55,923) |
| Commits go on without a minority | New writes commit in the last second of each minority fault of 3 s or more | held (39) | held (13) |
| A majority with no room acknowledges nothing | Nothing new is acknowledged while five logs gain no byte | held (45,274) | not exercised |
| Full disks acknowledge only what they store | Each new write acknowledged while a majority is full is in five validators' files before the space returns | held (415) | not exercised |
| A full majority refuses with `no_space` | After the first second every new write is refused, with that reason, `no_leader` or `catching_up`; and `no_space` is among them | held (157,005) | held, by hand (49,120) |
| Reads, commands and trims work on full disks | With reserves, every validator serves a default read, a gateway is added and, with retention, a trim commits. The run fails unless writes and the reserves are back within 10 s of the space | held (42) | not exercised |
| One order | All acknowledgements, pages, tails and lookups agree on each position | held (6,249,955) | held (18,679,797) |
| No gaps | Pages and tails run on from where they were asked, and `next` fits | held (62,577) | held (78,129) |
| Later writes come later | A write comes after all that was known to be committed when it was first sent | held (560,644) | held (1,772,067) |
| Default reads are current | `last` covers all that anyone had been told before the read began | held (38,560) | held (43,019) |
| Lookups find acknowledged writes | Through any validator, with or without `min_position` | held (41,280) | held (48,142) |
| `min_position` is honoured | `last` is at least that | held (22,945) | held (26,181) |
| `min_position` needs no leader | A validator with no session serves what it has applied | held (1,207) | held (624) |
| A gateway's key finds its own writes | As a lookup with a token would. Another key gets `bad_signature` | held (14,684) | held (17,292) |
| Ordered writes keep their order | Each one in the log comes after the write that it follows, and is absent if that one is | held (37,483) | held (61,322) |
| An ordered request commits a prefix | No `committed` follows another outcome in a request, and nothing new commits in a sequence after a refused or invalid write. Some writes do commit behind another request | held (56,682) | held (77,936) |
| An ordered request keeps to its epoch | One that names another epoch commits nothing, and no other is told `wrong_epoch` | held (971) | held (1,083) |
| Times never go back | Every reader gives a position the same time, and the times rise with the positions | held (549,891) | held (1,715,749) |
| Times are true | Each is within a second of the span from the write's first sending to the first word of its position, plus the two seconds of the fault that moves all clocks. Before the faults, every record has one | held (549,891) | held (1,715,749) |
| A wrong clock deletes nothing | With a retention of an hour, clocks that are days out cause no trim | held (3) | held (3) |
| Filtered reads miss nothing | A page or tail has every match below its `next`, or in the whole log if it says `done`. Trimmed records count, and so do those with no time that may belong | held (216,704) | held (370,843) |
| Filtered reads add nothing | Only matches, in order. `trimmed` is not said while a record dated before `since` is held | held (217,045) | held (370,931) |
| Never twice | An ID has one position, and is acknowledged as new at most once | held (29,318) | held (23,727) |
| A resend gets its first position | With `duplicate`, even after a revocation | held (16,549) | held (12,575) |
| A reused ID is a conflict | It names the holder's position, and no other write is called one | held (19,317) | held (16,094) |
| IDs outlive a trim | The last two, for trimmed positions | held (5,933) | held (2,013) |
| Only retention trims | Without it nothing goes, and `trimmed` is said only below the first position | held (6,671) | held (3,518) |
| The log holds only what was sent | Every record is a valid write that had been sent by then | held (560,644) | held (1,772,067) |
| A refused attempt never commits | Another attempt accounts for each refused write in the log | held (1,498,855) | held (2,173,106) |
| Bad writes are rejected, and only those | Each flaw gets its reason, a bad write spoils no batch, and a new or revoked key counts at once | held (9,656) | held (10,040) |
| Answers carry their status and hint | Outcome, reason, HTTP status, `retry_after_ms` and `Retry-After` fit the table | held (2,116,122) | held (3,988,139) |
| Refusals come at once | Their p99 is within 50 ms of that of `/healthz`. Only unbatched `over_capacity` and `over_share` refusals are timed | held (76,695) | held (6,906) |
| Every write is answered in 5 s | Within 6 s | held (483,419) | held (517,797) |
| Light gateways are served | 98% at the first attempt, in overload without faults | held (7,148) | held (3,599) |
| Heavy gateways share the rest | The least served gets half as much as the most, flooders included. A flooder that commits 90% of what it sends does not count as the least | held (32) | held (16) |
| The bound holds, as validators count | The sum of their backlogs and unresolved writes, in writes and bytes | held (50,509) | held (48,524) |
| The bound holds, as gateways count | Accepted writes that were waiting at one time, less 250 ms at each end | held (12,783) | held (16,944) |
| The backlog drains in 60 s | From the end of the rush and the faults | held (4) | held (2) |
| Every validator comes back whole | With no command, each votes again and serves the whole log | held (40) | held (20) |
| Tails are kept alive | No silence of over 6 s | held (154) | held (73) |
| Reads need a token | An unknown one gets 401 | held (2,158) | held (2,401) |
| A validator out of service says so | After 6 s cut off or on a thin link, it fails `/readyz`, and refuses writes with the scope `validator` | held (6,767) | held (6,304) |
| A request for another log is refused | With 503 and no epoch, and its write never commits. One that names the right log is never told `wrong_log` | held (2,360) | held (2,332) |
| A command takes effect once, and in turn | With tickets, a repeat gets its first answer, one that was held back is rejected, and the later command's setting stays | held (566) | held (666) |
| The epoch stays | On every answer to a write | held (489,595) | held (520,019) |
| No crash, and no flood of output | No validator exits by itself, or prints over 100 KiB a minute, averaged over its process's life. A life under a minute counts as one | held (117) | held, by hand |

The drill adds these. Each seed kills the outboxes 18 times, and undoes committed transfers twice.

| Promise | Check | One host |
| --- | --- | --- |
| An outbox gets each transfer in once | Each is in the final log once, at the position that the outbox reports, and the log holds no other | held (252,195) |
| An ordered outbox keeps its order | Positions rise in the order of acceptance, across both new epochs | held (17,524) |
| A cancelled transfer stays out | One whose `DELETE` got 200 is not in the log | held (5,026) |
| A backup holds all that came before it | Each run that succeeds reaches the position that the leader had before it began. The restored log has the same records | held (20) |
| Retention waits for the backup | The log never starts past the backup's end, even when it holds several times its retention | held (14) |
| No epoch begins beside a majority | `weir restore` and `weir recover` fail while the others run, and work once they have stopped | held (4) |
| A new epoch keeps what it says | The epoch rises. `kept_through` covers the backup, or all that the survivor had applied, and no record up to it has changed | held (37,545) |
| A reader is told of a new epoch | `weir read` exits with 8 if it would resume after a lost position | held (4) |
| IDs outlive a restore | A resent record of the backup gets its first position, trimmed or not | held (400) |
| A removed validator serves nothing | `/readyz`, pages and tails answer 503, with or without `min_position` | held (8) |

The outbox was also checked by hand on the separate machines. Power was cut three times to the machine of two outboxes and once to all validators, and then the log was restored from a backup. Power was also cut just after `weir backup` and `weir restore` had exited.
The restore undid 13,284 transfers. In the end all 57,047 were in the log once, at the position reported, and the 6,535 ordered ones were in order.

| Figure | One host | Separate machines, first rush |
| --- | --- | --- |
| Light gateways' writes in at the first attempt | 100% | 100% |
| Most served heavy gateway against the least | 1.25 to 1.38 | 1.37 |
| Refusals' p99 | 13 to 16 ms, against 16 to 20 for `/healthz` | 69 ms, against 59 |
| Largest backlog | 813 of 900; 3,103 of 9,000 | 2,747 of 9,000 |
| Time to drain, with light load for the first 6 s | 0.8 to 6.1 s | 7.0 s |
| Longest gap in acknowledgements while a majority ran and had room, apart from restarts | | 0.9 s |
| From starting five, or all nine, after a power cut to the first acknowledgement | | 22 s, and 8 s |
| A late retry's wait | | 36 ms at the median, and 598 ms at the p99 |

### Checked on earlier commits

The last commit differs from `9f01c69` by one constant of flow control.

| Commit | What | Result |
| --- | --- | --- |
| `9f01c69` | Seeds 611 to 614, two drills, and the first rush on separate machines | Nothing broke. |
| `7b53e56` | Seeds 601 to 608, and four drills | Nothing broke. |
| `7b53e56` | Both rushes on separate machines, and the outboxes there, with 162,515 transfers | The shares broke in both rushes, in the second narrowly and under the earlier rule. Every promise about data held. |

These were checked by hand, once each, on one host with `9f01c69`:

| Promise | Check | Result |
| --- | --- | --- |
| `weir write` resumes without doubling a line, and gRPC gives the same answers | An ordered run of 200,000 lines over gRPC was killed three times, as was a validator. The log was read over both interfaces | held |
| Members, the bound and certificates can be changed under load | A validator was added, the bound lowered and the certificates renewed during 200,000 writes | held |
| A read token cannot administer, and a removed token gets nothing newer | Commands, backups and the profiler answered 403. An open tail ended without the next record | held |
| Damage in a backup is reported and mended, and a salvage names what it lost | One bit was flipped | held |
| A majority without its data waits and says why, and moved folders can be vouched for | Two of four folders were copied, and a third removed | held |
| A forgetful validator makes no majority | An old copy of a folder was started beside the one validator that had missed a write | held |
| A validator that loses its folder stops | The folder was moved under it | held |
| The outbox needs its token, locks its folder, keeps to loopback, and refuses when it is full | Each was tried | held |
| No token or payload is logged | The validators' output was searched | held |

The check's README lists what is left, such as the upgrade from 0.1.0, the proxies and the rates at full size.

### What failed on the way

| Commit | Failure | Afterwards |
| --- | --- | --- |
| `7b53e56`, separate machines | A flooder got 6.3 times as much as an obedient gateway. The fair rate stayed at three times an even share, because gateways that paused after a refusal did not count as demand. No run on one host showed it. | `d8ae69c`, `cb7dc7d` and `cb85d07` count them. The table below gives each. |
| The same | A validator that had just caught up saved nothing for 22 s. After the next power cut it replayed its log for 19 s, and the majority needed it. | `efa022c` shortened it, but it is [still open](#what-is-still-open). |
| The same | Under a leader that had restarted in the rush, 97% or more of new writes with random IDs were refused with `lookups_busy`, for 20 s or more. | It is [still open](#what-is-still-open). |

The shares were measured in rushes with no faults, each under a new leader, from 4 to 10 s and from 10 to 20 s after the onset. The machines and the load were those above. The commits ran one after another, and not in alternating runs.

| Commit | Windows | Flooder against the least served obedient gateway | Windows over the limit of 2 | Heavy gateways' commits a second, median (range) |
| --- | --- | --- | --- | --- |
| `0017629` | 8 | 1.4 to 6.6 | 6 | 4,760 (3,970 to 5,140) |
| `d8ae69c` | 12 | 1.2 to 2.1 | 2 | 4,390 (3,540 to 5,480) |
| `cb7dc7d` | 12 | 1.2 to 1.5 | 0 | 3,680 (3,090 to 4,270) |
| `cb85d07` | 10 | 1.2 to 1.7 | 0 | 3,460 (3,160 to 4,320) |

The check itself was wrong twice, both times on separate machines only:

- It took a flooder that got all it asked for, 390 writes a second, for the least served gateway. `4a177ae` leaves such a flooder out of the minimum. The failure of 6.3 times stands under either rule.
- It blamed a validator on a thin link for taking 94 writes. The cap there also held up clients' requests, and those were all answered after it had gone. That fault is now judged by hand, on the requests that were answered while it lasted. On `cb85d07` all 1,505 were refused with the scope `validator`.

Earlier in the release's work, the two promises on fairness broke on `951112a` and `2a90a76`, mostly on a machine that was short of cores. As few as 83.5% of light writes got in at the first attempt. Such starved runs were not repeated.

### What is still open

- **Even shares cost commit rate among few heavy gateways.** With the eight of this check on separate machines, the cluster commits about 27% less than before the fix. A light write's median wait fell from 103 ms to about 53 ms on `cb7dc7d`, so the queue at the disks is too short. On one host, at under a third of that rate, the fix cost nothing.
- **A validator that has just caught up restarts slowly.** On `cb85d07` one replayed 115,000 records for 14 s, where the others took a second or less. [IDs](../docs/ids.md#what-a-restart-reads) says that this can happen.
- **Random IDs wait after a restart in a rush.** On `cb85d07` the refusals lasted about 10 s in the first rush. In the second they lasted the 23 s until it ended, and the cluster committed about 1,500 writes a second in place of 4,300. [IDs](../docs/ids.md) describes the wait, but reading the index of so small a log should take only seconds.
- **Clocks that all run ahead leave wrong times behind.** All clocks were set a year ahead for 80 s, and then put right. Every later record repeated the wrong time, and a read of the present day left those records out and exited with 0. Nothing reports this, and nothing mends it. [Reading by time](../docs/searching.md#a-records-time) now says so.

### The manual's remaining caveats

These describe a loss, a wrong answer or a leak under the defaults.

| Caveat | Page | Does its reason hold? |
| --- | --- | --- |
| Wrong times outlast a wrong clock | [Searching](../docs/searching.md) | Only in part. Times must not go back, but the status and the read could say that the last time is in the future. |
| A copy of a folder may pass for the original on macOS, or with no birth times | [Guarantees](../docs/guarantees.md#lost-and-old-disks) | Only in part. A validator could warn at start that it cannot make this check. The runbook used to call such a copy safe. |
| A snapshot's rollback can lose writes | [Guarantees](../docs/guarantees.md#the-rollback-that-cannot-be-detected) | Yes. It leaves no trace. The case of a sole voter needs no second failure. |
| A restore or a recovery loses writes, brings back removed tokens and keys, and cannot see a majority that is out of reach | [Backups](../docs/backup.md), [runbook](../docs/runbook.md) | Yes. The operator asks for it, and the command lists what comes back. |
| A gateway that gives no epoch misses a recovery, and a client with no log ID can reach the wrong cluster | [Gateways](../docs/gateway.md) | Yes, since the clients store nothing. The outbox stores both. |
| An old copy of an outbox, a pruned reference, or a rerun of `weir write` elsewhere doubles a write | [The outbox](../docs/outbox.md), [commands](../docs/cli.md) | Yes. The memory of the first write is gone. |
| Another local user can take the outbox's port, and so its token, while it is down | [The outbox](../docs/outbox.md#who-can-call-it) | No reason is given. A Unix socket avoids it, and is not the default. |
| A validator that is cut off serves a removed token for five minutes, and again after each start | [Security](../docs/security.md#tokens) | Yes for the first five minutes. None is given for starting them again. |
| An empty validator accepts the founder's token after its removal | [Security](../docs/security.md#tokens) | Yes for founding. It also opens the profiler, which founding does not need. |
| A command with no ticket takes effect late if a proxy holds it | [API](../docs/api.md#commands) | Yes. It keeps programs for 0.1.0 working. |
| `set_retention` over HTTP deletes without asking, and a validator's answers show which names are registered | [Retention](../docs/retention.md), [security](../docs/security.md) | Yes. The first is an explicit command with a preview, and the second tells a gateway what is wrong. |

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
