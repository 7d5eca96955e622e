# Promises, evidence and results on the last code of 0.7.0

A model that had not written the code checked this release with a load and a checker of its own, called the rig here. The rig runs validators, edges and outboxes as separate processes, records what its clients send and get back, and judges only that record. It signs bundles, orders, passes and questions by the manual's text. It is not the rig of [the earlier check](promises-of-0.7.0.md), though both grew from that of 0.6.0.

The counts are from 36 runs after the fix below, with 2,451,159 records, 681 faults and 50 new epochs. The last eight were on `cc4f342e`. Each had a new seed, 3 to 9 voters, modelled disks, and 35 to 70 s of load. The host was shared, with a load of 50 to 210 on 32 cores. About 50 earlier runs are not counted.

Validators were killed, paused, cut off in either direction, wiped, rolled back, rebooted and cut from power, and given slow or full disks and wrong clocks. The runs also had restores, restores that were given up, recoveries, vouches, growths, other changes of members, and the rolling upgrade from `744a7fa4`.

**No run lost or doubled a write, or got a wrong answer. "Held" covers the clause in its row, and no more.** A count says how often a rule was checked.

## What was broken

| Promise | Evidence | Result |
| --- | --- | --- |
| An overdue payment is never ordered. | A leader that woke from a pause ordered one 1.2 s late, in one of the earlier runs. | **Broken,** and [fixed](bugs/paused-leader-orders-overdue-payments.md) |
| A command that is repeated by the manual's steps gets a final answer. | After a growth, an earlier ticket got 504 until the run ended. | **Broken,** and [open](../docs/known-issues.md) |
| An overdue payment gets its yes or no within a second, also in a rush. | In a rush that refused 77% of the writes, two outboxes gave 16 answers of `waiting` when over 10 s overdue. One run of the upgrade, among faults and on slower disks, had 12,945. | **Broken,** and already [a known issue](../docs/known-issues.md) |
| A refusal comes at once, and any answer within 5 s. | Of 138,959 refused requests, 2,626 took over 1.5 s, in 7 runs. Of 557,509 answers, 50 took over 6.5 s, in 3 runs. | **Broken on a crowded host.** Where we looked, other validators' statuses mostly took a second or more too. All of those runs were in the busiest minutes, and the 21 runs at a load under 100 kept both rules. |

## The brief's promises

| Promise | Evidence | Result |
| --- | --- | --- |
| An acknowledged write is durable. | It is in the log, in its place (1,432,347). A new epoch keeps what it owes and what it says (275,683). No status shows a fork (85,183), and an unproved validator gives nothing (3,467). | Held |
| There is one order, with no gaps. | No position is missing (2,451,159), every reader sees the same records (106,339), and the order follows real time (1,357,347). | Held |
| A client sees its acknowledged writes. | In pages (56,799) and in lookups (96,682) | Held |
| A refusal has a hint, and spares light gateways. | Hints (2,084,863). One rush with no faults refused 3.4% of a light gateway's writes, none of an urgent one's, and 77% of the rest. | Held |
| A retry commits once, and a refused attempt never. | No ID is there twice (2,451,159), and each record has an attempt that may have committed (1,565,265). | Held |
| The backlog is bounded, and drains in 60 s. | Statuses keep to the bound (67,142), and each run drains (36). | Held |
| A change of leader neither stalls the cluster nor floods its logs. | Commits resume within 5 s of a minority's fault (6). No process logs over 200 KB a minute (257). | Held |

## This release's features

| Promise | Evidence | Result |
| --- | --- | --- |
| A bundle commits whole, at consecutive positions, or not at all. | In the log (883,560) and in answers (79,499). No trim (80,988) or restore (39) parts one. | Held |
| A record commits once, however its retries are bundled. | Retries in another bundle, or in none, got the first position (48,425). | Held |
| A reader can verify a bundle by the manual's steps. | Bundles of the rig, the Go client, `weir write` and the outboxes (221,438) | Held |
| Only an allowed gateway has bundles, and `unbundle` has a listed cause. | Bundles, while the setting changed (78,882), and answers (16,325). A write that gets it is not in the log (14,382). | Held |
| A signed order commits only in its place. | Writes that were moved, or stripped of their order (28,827) | Held |
| Legs commit together or not at all. | Through the Go client (240,444), and through two outboxes, against cancellations and other legs (14,357) | Held |
| `expired` is never paid in its epoch, whatever any clock shows. | Questions raced payments, bundles, growths, changes of the deadline, and steps of every clock by up to an hour (30,036). So did the Go client's verdicts (15,375). | Held |
| What an outbox calls `expired` stays unpaid, even after a restore. | Answers of two outboxes (16,992) | Held |
| Only an overdue payment is late, and none is ordered. | Refusals and verdicts (289,808), and commits (265,296), with 300 ms of slack. The fates `held` and `too_old` agree with the log (28,369). | Held since the fix |
| After a restore, no deadline applies to an earlier ID. | Refusals and verdicts (6,424). Only such an ID is `exempt` (5,115). | Held |
| A pass gives all of its gateway's records, and no others. | Pages and tails equal the filtered log (25,233). `Follow` gives each record once, also through restores (95,851). | Held |
| A pass ends with its key or its time, and opens nothing else. | No read or record after its key is retired (34,320), tails that end within 5 s (43), and other routes, gateways, logs and times (13,038) | Held |
| A cursor names its filter, its log and its epoch. | It is refused where it would miss records (3,463), and goes on under a narrower filter (2,551). Another log's is refused (1,067). It passes into a later epoch only if its record is there (7,699). | Held |
| Epochs are ordered, and no writer goes back. | Each number is a date, and above every earlier one (50). Nothing that outboxes took after a restore reached the old cluster when that came back (26,347). A write commits only in the epoch that it names (1,710,644). | Held |
| A growth loses nothing. | Growths (5). Every rule for one history also ran through those that no restore accompanied. | Held |

## The rest

| Promise | Evidence | Result |
| --- | --- | --- |
| Ordered writes commit as a prefix. | Requests (84,275), sequences (4,642) and the shipped writers (201,644) | Held |
| An outbox pays once and in order, and its answers stand. | Positions (99,897), voids (39,321), order (141,404), and final answers through restores (23,197) | Held |
| Workers and followers get each record. | Once with a cursor of their own (2,451,195), at least once without (2,187,402), and once through `Follow` (503,432) | Held |
| A filter omits nothing. | Pages and tails (24,015) | Held |
| Forgeries, retired keys and removed tokens get nothing. | Writes and bundles (11,009), records (2,667,131) and reads (16,624) | Held |
| No trim passes the backup or the archive. | Statuses (66,647) | Held |
| The level rises only once every member reads it. | Statuses during upgrades that went back and forth, with outboxes and edges of 0.6.0 at first (5,350) | Held |
| The commands and limits do what the manual says. | One plain example each of 66 promises, in a script for 0.6.0 that needed no change | Held |

## That the rules can fail

The rig spoils copies of a record in 87 ways, of which 41 are new, and each was caught by the rule meant for it. A program that was built to ignore deadlines broke the rule on `expired` 6 times in 12 s, and that on overdue payments 552 times. Three new rules have no planted fault: that a question gets a fate for each ID, that an outbox notices a restore in 30 s, and that a command ends.

## Changes to the rules of 0.6.0

No limit on time was changed. A model that had not written these changes read only a part of them, and found the two that end this table unlisted.

| Change | Why |
| --- | --- |
| A range need count or give a record with no time only if it was sent and seen within that range. It must still count every ID with no time, and never too many. | The changelog says that `undated` no longer counts records that cannot belong. |
| `late`, `unbundle` and `wrong_epoch` are listed refusals, and need no hint. | The manual gives them none, and each has a rule of its own. |
| A read with a pass may get `lookups_busy`. | It did. The manual named only `over_capacity` for reads, which has the same status, and now names both. |
| A run with one history may have the epochs of growths, and fences are compared within an epoch. | Some changes of members now need `weir validator grow`. |
| A 409 to a `POST` speaks only of the transfer that `taken` names. An outbox with a deadline keeps no order, may let a transfer expire, and may void an overdue one after a new epoch. | The manual says so. |
| An old cluster that comes back may refuse the restored epoch's cursors, and owes nothing of that epoch. | Giving up a restore is new to the rig. |
| One vouch or growth may begin several epochs, each the child of the last. | One vouch began two, 320 ms apart, and both kept every record. The manual does not promise only one. |
| A run that sets every clock wrong does not count the rules on records' times, the timing of deadlines, passes' lives or the cause of `too_old`. | The manual promises none of those then. The rule on `expired` still binds. |
| The rig sends one command at a time about a gateway, and begins a command anew if its ticket is of an earlier epoch. | Its own commands overtook each other. The second is the open bug above. |
| A run fails if a command never ends, or if no leader is seen at the end. | Both had passed in silence, and had skipped the check that readers reach the end. |
| A read may get `timed_out` if its pass may have lapsed. | Passes are new to the rig. |
| A read or a lookup may get `wrong_epoch` around a growth. | A growth begins an epoch. |

One outbox reported a transfer as out of order after a restore, though both ran. The other had paid a later one that callers had put at both, which the manual allows.

## Not tried

- Separate machines, real disks, any rate above about 12,000 a second, 35,000 gateways, and any run of over 80 s of load.
- Damaged files, after the fix. Three earlier runs with them broke no rule.
- The TypeScript client, Kafka's port, S3, proxies, floods, spellings and the advice `slow`.
- Salvages, a restore of a log that forgets IDs, an outbox that stays away through a restore, and the Go client's deadlines or legs across one.
- Snapshots of a majority from before a growth, a sole voter, and a wrong clock at a restore.
- The real length of the outboxes' turns after a restore, which the lab cut from 30 s to 3 s.
- Whether each `trimmed` of a filtered read was needed, and the manual's figures of speed and memory.
