# The whole product in simulation

## The problem

Of the 410 bugs of release 0.6.0, black-box tests found 367, and `internal/lab/sim` about two. That simulation runs the protocol on one goroutine, and has no server, front end, client or outbox. Most new code lay in those.

## The decision

`internal/lab/whole` runs the real server, the Go client, outboxes, workers and the uploader under `testing/synctest`. The older simulation stays, since only it replays exactly, and only it reaches wrong clocks, pauses, damage and upgrades.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Where do the parts in memory go in? | `server.Machine`, `transport.Network`, the clients' dialers and `outbox.Config.Simulated` | A global hook could not tell which host a call is from. The write path gains one call through an interface for each read and write of a link. |
| How many seeds in a process? | One | Libraries keep timers and goroutines in globals, and a timer of one bubble is fatal in the next. A process also ends the goroutines of killed programs. |
| How is a program killed? | Its disk, sockets and bucket fail at once, and its marker is copied. | Goroutines cannot be ended. Blocking them for good would leave mutexes held. |
| What takes time on a disk? | Only syncs of the log and of an outbox's journal | A wait for a mutex stops the simulated clock. With these two, none of over 5,000 seeds froze at a disk. We did not try slowing the rest. |
| What is the truth? | The final log, read through the archive, and its list of recoveries | Looking into a validator would have tied the ledger to its insides. |
| May a record be `trimmed`? | Never, since every log has an archive | Otherwise each reader would need a model of what it may miss. So logs with no archive are not covered. |

A seed has 20 to 45 s of load and faults, and takes about 3.5 s of one core. Of 2,000 seeds, 1,080 finished a restore or a forced recovery, 972 undid an acknowledged write, and 539 refused writes in a rush.

## Fixes that were undone

Each fix was undone alone, by an edit of the present code, and seeds ran from 1 until one failed. The first seed is thus also how many it took. Others that were running beside it are in brackets. The code was that of e13cc838, and a change to the plan gives the seeds other meanings.

| Area | Bug | Seed | What failed |
| --- | --- | --- | --- |
| Outbox | `too-old-at-one-replica-is-paid-by-the-other` | 2 (7, 9) | A payment after a final `too_old` |
| Outbox | `end-of-the-wait-for-voids-breaks-order` | 23 | One outbox's order |
| Outbox | `cancelled-transfer-is-paid-after-a-restore` | 42 | A `cancelled` was paid. |
| Outbox | `pending-cancellation-voids-a-paid-transfer-after-a-restore` | 92 | A `committed` was voided. |
| Workers | `worker-that-stops-when-told-skips-records-after-an-outage` | 36 | Skipped records |
| Workers | `worker-that-stops-when-told-skips-records-at-a-shutdown` | 52 | Skipped records |
| Consumers | `exactly-once-worker-ignores-where-its-consumer-starts` | 5 (20, 30, 32, 36, 39) | Records from before the start |
| Consumers | `standby-believes-a-stalled-validator` | 32 | A stale `not_found`, where the report has a stale `shard_held` |
| Archive | `one-keyless-validator-calls-the-archive-gone` | 6 | A false `trimmed` |
| Archive | `keyless-validator-calls-an-archived-payload-trimmed` | 6 | A lookup with no payload |
| Archive | `consumer-skips-the-archive-while-its-key-holder-restarts` | 6 | A lookup with no payload, from the same cause |
| Reads | `tail-pages-claim-the-end` | 10 (14, 15) | A tail that ended early |
| Reads | `bare-position-passes-into-another-history` | 2 (3, 4, 7, 8, 9) | A read that was not refused |
| Backlog | `removed-validator-reports-a-backlog-for-ever` | 17 | A backlog that never drained |

This is no fair sample. The 21 bugs that were tried were picked as within reach, and several users and checks were written after reading their reports. The three outbox bugs about restores were missed at first, two of them in 160 seeds. They were caught once users were cut off at random just before and just after a restore.

These seven were missed, on earlier forms of the simulation, and not tried again. The reasons are guesses.

| Bug | Seeds | Probable reason |
| --- | --- | --- |
| `idle-outbox-stays-at-an-empty-validator-and-misses-a-restore` | 160 | It needs an idle outbox that has moved to the empty stranger. |
| `outage-uses-up-the-wait-for-voids` | 64 | No outage is as long as a turn. |
| `cut-between-followers-hides-an-outboxs-resends` | 64 | No cut or rush is that long either. |
| `cancellation-hides-a-lost-transfer` | 64 | Reports are compared only at the end. |
| `cut-off-worker-goes-on-beside-its-successor` | 64 | It needs a slow page and a cut of over 17 s together. |
| `worker-with-max-connections-never-saves` | 64 | Every client lists several endpoints. |
| `lookup-too-old-is-not-final` | 21 | Hardly any write becomes too old. The search ended at a false alarm. |

## False alarms

It has found no new bug in the product. Each failure so far was the simulation's own.

| Seed | Cause | Cure |
| --- | --- | --- |
| 1369 | A follower began at position 0, which means the oldest untrimmed record. | It begins at 1. |
| 2093 | A kill struck the disk that a restore was filling. | The restore fills a disk of its own. |
| 21, in 3 runs of 160 | `memdisk` tears writes every 64 bytes. A real validator takes that for damage, so a power cut beside a wipe lost two disks. | Tears are whole sectors. |
| 101304 | The operator repeated an add of a consumer whose answer was lost. With a position, that repeat is rejected, as is that of a removal. | The operator looks at the status. |
| 201046 | A trim took effect between a status and a read at a validator with no key. | Each attempt asks anew. |
| 201801 | A forced recovery kept a payment that had lost to a void. The outboxes reported it, as the manual says. | After such a recovery, a reported reversal passes. |
| 300553 | The clock froze, since an outbox holds a mutex while it asks the log how much a restore kept. That was taken for a deadlock. | No frozen seed fails by itself. |

Seeds 100000 to 101999 had one of these failures, and 200000 to 201999 had two. Seeds 300000 to 300639 had only the frozen clock. At `e78c938f`, 1,943 of 1,968 further seeds passed, and the other 25 froze. We traced seven of those, and all were at that mutex, which the outbox no longer holds while it asks.

## The fake log stays

The plan was to delete `outbox/internal/fakelog`. It still serves 19 files with 87 tests, and none could go without the loss of a check. Most stage one exact state, such as a lost answer, a salvage, a wrong clock, an old store or a proxy's limit. The model test `TestThreeOutboxesPayEachTransferOnceThroughEveryFault` also loses and copies outboxes' folders, restores older backups and delays requests in a proxy. The simulation must draw those before that test can go.

## 2,000 seeds with jumping clocks

Seeds 720,000 to 721,999 ran with `-clocks`, on the code from shortly before 1a56ad4a to that of 3ecd7229. None found a wrong answer or froze. Before them, 608 seeds from 700,000 with `-clocks` and 414 from 710,000 without had passed at 0f98b8de. No run has the changes to the write path that came later that day.

| Seeds that reached | Of 2,000 |
| --- | --- |
| A cancelled transfer | 2,000 |
| An expired transfer | 1,870 |
| A clock that is ahead | 1,308 |
| A duplicate | 1,130 |
| A finished restore | 1,101 |
| A bundle of the gateway with two outboxes | 996 |
| A retired key | 748 |
| A trim that took effect | 691 |
| A handover, beside the leaders that were killed or cut off | 621 |
| A removed validator | 217 |

Seed 720,407 failed as a stall, and was none. Its disks take 100 KiB a second, and callers repeated some thousands of transfers at a second outbox, where they met `lookups_busy`. They were answered steadily, at 3 to 15 a second, and 0f98b8de takes as long. So the five minutes now count from the last final answer. That rate is poor for an idle disk, and we have not looked into the budget behind it.

## 2,000 seeds on the last write path

Seeds 40,000 to 41,999 ran on the last day of 0.7.0, without `-clocks`. About 1,590 of them had [the outbox's last fix](bugs/disorder-of-repeats-goes-unreported.md). None found a wrong answer or froze, and 1,999 passed. In `internal/lab/sim`, `TestDeadlinesAmidFaults` and `TestBundlesAmidFaults` each passed 300 seeds from 40,000.

Seed 41,478 failed as a stall, in 2 runs of 7, and is a [known issue](../docs/known-issues.md). Its disks take 1 MiB a second. After a growth, one of a gateway's two outboxes took from about 200 s to over 350 s to check its 800 or so answers in six of those runs, and sent nothing meanwhile. In a traced run each lookup took 2.6 s, where it took 0.2 s in a quick one. The other outbox kept committing, so the two may compete for the gateway's lookups, but we did not establish that. The test's limit is unchanged.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

The simulation also runs with `-race`, and with `-clocks` the validators' clocks jump ahead and return.

It leaves out Kafka's port, edges, the outbox's HTTP port, TLS on client ports, the rounds of single writes and paused processes. Sockets never fill, and work takes no CPU time. Only syncs of the log and of an outbox's journal take time, because the simulated clock stands still while a goroutine waits for a mutex. A seed that meets such a wait says so, and is not judged to its end. A deadlock looks the same, and fails the tests only if over a tenth of the seeds meet it.
