# The full runs of CI for 0.7.0

All ran on one machine of 32 cores, from a fresh clone. [An earlier entry](occasional-failures.md) has the runs before `6df7c7f1`. A commit cannot record its own run, so the last is always missing here.

| Commit | Beside it | Took | Result |
| --- | --- | --- | --- |
| `6df7c7f1` | Other work, at a load of 100 to 200 | 4,340 s | 6 of 1,479 jobs failed. |
| `4dff46c0`, only the light jobs | The same | 1,624 s | 4 of 1,425 failed. |
| `eca92b37`, with [cores of their own](cores-of-their-own.md) | Other work for the first ten minutes, and a few light jobs later | 1,646 s | One build failed, so 20 jobs did not run. The other 1,510 passed. |
| `3968b49c` | Nothing | 1,720 s | All 1,534 passed. |
| `3968b49c` again | Nothing | 1,625 s | One failed. |
| `3968b49c` again | Other work, at a load of about 60 | 1,747 s | One failed. |
| `1b5b8967` | Other work on about four cores, for twenty minutes | 1,720 s | All passed. |

## Each failure

| Run | Job | Cause | End |
| --- | --- | --- | --- |
| First | `clients/conformance/TestGoClient` | A try was held back as `paused`. A refusal of the large writes before it paces the client, and a planted one gave the same message. | The test was wrong. Those writes have a client of their own. |
| First | `catch-up-holds-a-rush-to-a-calm-days-guess` | The rush began at 45% of its later rate, as after a slow start. | [The product is fixed.](joiners-and-full-disks-in-ci.md) |
| First | `disks-that-fill-in-a-rush-never-forget-ids` | Its wait for the files to rest never ended, probably since idle validators append to their logs. | [The set-up is replaced.](joiners-and-full-disks-in-ci.md) |
| First | Both tenfold floods | Each had one needless election, and one had ten `leader_lost`. The log that we read shows a leader that handed over because its host was busy. | [Pauses no longer end sessions.](bugs/tests-fail-when-their-host-pauses.md) The lead now stays where its successor is as short of cores. |
| First | The test of shared proxies | The flood cost the merchants 2.3% of their writes, against a limit of 1%. Pauses of half a second give the same. | It is among the known refusals on a starved host, and no fix was tried. |
| Second | `outbox` | A test's outage cut an outbox's start short, and the outbox then rested through the second in which it had to pay. That came in 36 runs of 1,200. | The test waits for the start, and passed 800 runs. |
| Second | `test/formats` | A new stored field had no sample. | It has one. |
| Second | `TestEveryJobSurvivesAPowerLossAtAnyMoment` | A fix had the vouch append to the log. | The product is fixed. |
| Second | `tail-saves-its-cursor-past-its-pipe` | A new timer could fire just before its own deadline. | The product is fixed. |
| Third | `build/test/kafka` | That module lacked a new indirect dependency. | It is listed, and the light jobs that need it passed. |
| Fifth | `TestTheChangelogsStepsUpgradeAnOverloadedCluster` | Its resends were unanswered after a minute. A flood of them can start a rush that rations their own lookups, which we saw last 21 s. | [The product is fixed.](bugs/resends-start-a-rush-that-starves-them.md) The test then passed ten times on two cores. |
| Sixth | `TestSlowSyncsEverywhereCauseNoElection` | A leader blamed its disk for a wait that a sync's own bytes explain. | [The product is fixed.](occasional-failures.md) |

## An outbox that was full for an instant

Outside those runs, `TestReplicas` failed twice in about 16 runs, and then passed 61. The first failure's output was not kept, so its cause is unknown. In the second, one outbox answered `outbox_full` for about 250 ms, which is one measure of its disk, while 50 GB were free.

We first guessed that an outbox serves before it has measured its disk. It does not, and 150 restarts under load showed nothing. An hour's watch of the free space saw no dip either.

The script of disks that fill was being rewritten on that machine at the time. Its filler kept running while the script's end unmounted its disks, and then filled whatever lay beneath them, down to 160 MiB. With a small disk beneath, it took space there in six runs of six. It now stops first, and took none in six. That fits the failure, but we have no record that the script ended at that moment.
