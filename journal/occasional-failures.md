# Tests that failed now and then

We repeated the suites on quiet machines of 2, 4 and 8 cores and on a loaded one of 32, and traced each failure. About half were faults of the product.

| What failed | Cause | Change |
| --- | --- | --- |
| Idle connections leave a validator its files | The oldest handshake was closed by a goroutine, which the accepting loop outran | The loop closes it itself |
| Five leader changes, 2 runs in 5 on crowded cores | Raft gives a successor one timeout, and a current voter may be a second behind | A move asks again for two seconds |
| Black-box: light gateways | A small queue stays at full pressure, so only a gateway with no recent write counted as light | There the fair rate decides. The worst of 14 windows of six seconds then lost 0.0%, against 2.8% |
| Black-box: shares came within 3% of the limit | Hints kept obedient gateways away after their buckets had emptied | A small queue's hints end sooner. The most served over the least fell from 1.5–1.94 to 1.27–1.39 |
| Power cuts | See [coming back](coming-back.md#stragglers-after-a-power-cut) | |
| Ports already in use | Some hosts give outgoing connections ports from 16384 up | A reservation keeps the TCP port bound |
| Black-box: exit code 3 | Two promises were exercised only by luck | The quick run ends with two faults that exercise them |
| Retention by size | Retention waited for a backup that the load had passed | The test backs up again |
| The outbox's crash test hung | Pebble's memory disk takes a read lock twice, and its crash takes the write lock | The test keeps them apart |
| HAProxy and a dead upstream, 5% of runs under load | It ends the requests on their way to an upstream as it marks it down | The test allows that once |
| Tenfold floods on two cores | The generator got a tenth of the cores, and writes timed out unsent. Release 0.1.0 failed in the same way | Validators run at a lower priority there |

## What did not work

- Giving each validator one core in the flood tests left the generator late. Only the lower priority put it on time.
- The first rule for light gateways also applied before any fair rate was set, and so let a flooder into their room. A model test caught it.
- For the shares, three other changes were tried on real processes. In the first window, where the unchanged code gave 1.66 to 1.79, a doubled cap on debt gave 1.57 to 1.87, and no admission over the share gave 1.53 to 1.60 and cost about 7% of the commits. Undoing the rule for light gateways gave 1.72 to 1.74.
- The power-cut failure was seen once, and late restarts did not provoke it again, with or without the change. The change rests on that run's status and on traces of slow recoveries.

## The last two

The shared-proxies test and the tenfold floods went on failing on two cores. We traced both on separate virtual machines of two cores, at `62ed64f` or just after it.

**Shared proxies** failed in 3 runs of 30 on one machine. We then played its scenario 84 times on six machines, with a record of the host's idle time. Every other run began with ten quiet seconds. There are two causes.

| Failure | Runs | Cause |
| --- | --- | --- |
| Refusals under capacity | 12 of 42, and 3 of 42 after a quiet start | They come in the first three seconds after 35,000 gateways are registered. In the worst runs the window starts at 25 to 45 KB, where 50 to 70 KB is usual |
| The merchants lose over 1% | 8 of the 35 runs with at most 5% of the cores idle in the flood, and 1 of the other 49 | Nine validators, three proxies and the load use up both cores |

We had guessed that the cores explained both. The first lies with flow control's window.

**The floods** passed 20 runs of 20 on one machine, so we added up to four busy loops. Then writes timed out at their gateways, and some runs had an election. We had guessed at missed heartbeats, but the only reason in any log was a handover because "its disk is stalled". Our next guess was the host's real disk, which takes 180 MB a second in the flood's first part. That was wrong too: beside four busy loops, 3 runs of 24 had an election with the data on disk, and 3 of 24 with it in memory, and no run waited over 0.35 s for I/O. What remains is that a leader whose log writer gets no core looks like one whose disk has stalled. Handing over is then right, and the test was measuring the host.

These runs showed two more ways in which the host could fail the floods, once each: live memory grew, and a validator still got credit after a second of refusals.

The limits of both tests now bind in the benchmarks. See [three tiers of test](test-tiers.md).

## Elections on equally slow disks

`TestSlowSyncsEverywhereCauseNoElection` failed in 2 of its first 16 runs, six at a time on eight cores. Both leaders handed over because "its disk is stalled". Traces of more runs showed three causes.

| Cause | Seen | Change |
| --- | --- | --- |
| A change waits for two of the log's syncs, and upkeep may get one in before each. An idle follower reports one | A wait of 4,148 ms beside a median of 2,093 | A leader stays while a sync ends within the time of two, and a change within that of four, plus 0.5 s (`rank.Queue`) |
| When all disks recover, the median falls before the leader's wait has ended | 6,850 ms, beside a median that had just fallen from 8,356 to 1,745 | Up to 2 s of the median counts until that wait ends |
| A successor counted its first entry's syncs as lag in applying | It handed over again as soon as that entry was stored | Lag counts from then |

With these, none of 48 such runs had an election. In the simulation, with a write every two seconds, a leader blamed its disk in 15 seeds of 20 before, and in none after. A hung leader beside syncs of 600 ms is replaced at the same moment in 23 seeds of 24, and 0.3 s later in the other.

Judging by the last sync alone delayed 8 of those 24 by up to 3.5 s, so the shortest of four counts. Letting the median fade during the wait left 3 of the 20.

With sixteen runs at a time on eight cores, starved leaders also gave way for slow cores, or for a wait of 0.6 to 0.8 s beside quick disks. We left those rules alone, and did not reproduce the flood's one election.

## A flood's peak memory

`TestTenfoldFloodKeepsTheDiskBusy` once saw nine validators' peaks grow by 100 MiB, against a limit of 96. The collector's trace showed that the baseline came too early. The followers' heaps had reached 81 to 94 MB, and their first collection in the steady flood came at 102 to 109. The test counted that first climb as growth.

Live memory also swung by 8 MiB, on all validators in step, since applied entries were freed in such lots. They now go 1 MiB at a time. In one run each, that took three followers' peaks from 141–147 MiB to 131–133, and the leader's from 179 to 155. By itself it made the test's figure worse: ten runs grew by 36 to 71 MiB, against 15 to 43, as more of the climb then fell inside the test's window.

The test now writes 48 MiB more before its baseline, and holds 2.2 times as long a flood to the same limit. In 8 runs of the two floods, peaks grew by 5 to 20 MiB. A planted leak, as large as a quarter of what is refused, gives 184 MiB, where the old test saw 137.

Those runs shared eight cores of an overloaded host, three or four at a time. Three that ran together failed, with 35 to 806 writes answered `leader_lost` and no election. We suspect the host, and did not trace it.

Stretching the check of live memory in the same way failed: one validator's first ID table filled, which takes 6.5 MB for the next table and a filter. That check keeps its span.

## Shares in the black box, which is only partly mended

The quick black-box run failed once at `5095b842`. In the six seconds after its faults, a flooder got 2.04 times what an obedient gateway got, and the limit is 2. Histories of other runs showed two ways to such a gain.

- A stall takes the fair rate from 150 writes a second to 25 for a moment. Hints that were worked out then sent obedient gateways away for up to 0.9 s. A large gateway's hint now assumes half of the usual rate at least, which in a unit test shortens it from 684 to 240 ms.
- A validator that applies nothing for half a second charges no gateway meanwhile, and admits three times as much of the flood. That is not mended. A follower with steady syncs of 400 ms gave a flooder only 1.2 shares, so we have no test that shows it.

| Least rate for a hint | Runs | Median and worst shares | The model's throttled disk, whose limit is 1.5 |
| --- | --- | --- | --- |
| None | 15 | 1.35 and 1.73 | 1.39 |
| The usual rate (`dd13a9d8`) | 36 | 1.36 and 1.88 | 1.56 |
| Half of it, which we kept | 10 | 1.41 and 1.80 | 1.39 |

These runs show no gain, so the check may fail again. It is unchanged.

## The first full run with the fixes of 0.6.0

| What failed | Cause | Change |
| --- | --- | --- |
| The install test | The client had come to link a package of the server. | The shared code moved to `internal/endpoint`. |
| An outbox's upgrade under load | The log had two more voids than the test expected. Names from before the upgrade now get voids when they are turned down, and the test missed some. | It counts those, and also fails if a name that got 410 is paid. Nine further runs passed. |
| The script of a sale during an upgrade | A partial fix had changed its answer from 503 to 202. | It demands a final answer, and still shows the bug. |
| The script of slow, bad sectors | The salvage took over 90 s. | It is an open bug again, with the same limit. |
| The script of a follower without far links | Beside seven other rushes, it got 1,980 writes a second before its fault, and needs 3,000. | An open bug's script that lacks its rate now reports that, and does not fail. |

The second run found [a fault of the new bound on TLS](bugs/tls-guard-resets-a-refused-request.md). In it, `TestUncommittedTailStaysBoundedAcrossElections` also gathered only 18 of its 20 terms in time, with the bound unbroken. It had run beside the heaviest jobs, and got 0 to 2 terms a round. Later in that run it got 4 or 5, and 0.5.0 got 4. We take crowded cores for the cause, but did not prove it. The test is unchanged, and CI now starts the fault tests last.

## The first full run after the second set of fixes of 0.6.0

Seven jobs failed at `15323bfe`, for five causes, and none by chance.

| Failure | Cause |
| --- | --- |
| The linter and `outbox/export020` | That module lacked a new indirect dependency. |
| `TestTheClientLinksNoServerCode`, and the same check in the test of installing | A fix had the client import a package of the server. |
| `TestWritesSurviveAKillAndASecondRun` | `weir dev` took a folder that had noted a removal for one from `weir init`. |
| `TestAlertsForAPeerThatNeverJoined` | Validators now read `peers` as they run, so all three report the stranger. The test counted on one. |
| `TestGatewaysAndForgottenIDsPassBetweenReleases` | It waited for a lookup's `too_old` under an old leader, [which was a wrong answer](bugs/lookup-too-old-is-not-final-in-an-upgrade.md). It now takes the refusal as that sign. |

Seed 71 of `TestSeeds` then failed at `b0794689`, for [a fix that was undone](bugs/curl-is-refused-for-a-write-in-the-validators-log.md).

The full run at `c7cd5b89` failed three checks.

| Failure | Cause |
| --- | --- |
| The black box's shares | [A fix that was undone.](bugs/replays-use-up-a-gateways-share.md) |
| `TestAStalledFollowerJudgesNoClaim` | By the code, the follower had not stalled yet, so it passed the claim on. The test now waits for the stall, and demands the same answer. |
| The script of curl's open bug | Its write was never acknowledged, and need not commit. The script now reports that it missed the race. |

## Older failures that had no cause

| Failure | What we found |
| --- | --- |
| `leader_lost` with no election, in the tenfold flood on crowded cores | A validator ends its session when it has had no grant for an election timeout, and answers so for what it had sent. A follower that was paused for 1.5 s gave 10 such answers, with no election and no promise broken. A starved process looks the same, so we take that for the cause. The answer `unknown` is true, and CI runs the flood on a quiet machine. |
| Further seeds of `TestAHealthyLeaderStaysWhenItsFollowersLinksSlow` | Seed 18 showed [a fault of the product](bugs/old-trial-unseats-a-healthy-leader.md), which is fixed. CI now runs 24 seeds. |
| Seed 101702 of the simulation, which took over 60 s to heal | It passes. Any change to the validators gives a seed another history, so that proves little. |
| The settlement example's test, which timed out once | Its two tests of whole clusters passed 20 times each, on a machine with a load of about 100. The cause is still unknown. A timeout prints each shard's cursor and lease. |

## The full run at `1077cd6f`

Every job passed, except that two scripts could not be set up.

| Script | Cause | Change |
| --- | --- | --- |
| `given-up-damage-stops-every-new-backup` | It read from a position after a restore, which now needs its epoch. | It names the epoch. |
| `voter-that-stops-at-a-promotion-lets-snapshots-undo-it` | Its eight attempts were too short to have reached the race. So each must have ended early, because the lead had passed to the voter that was to stop. | It moves the lead first. Sixteen runs then staged the race within three attempts, and two runs showed the bug on the code before its fix. |

## An outbox's upgrade under load, at `de769394`

`TestAnOutboxThatIsUpgradedFirstAndUnderLoadLosesAndDoublesNothing` failed once, when a `Put` of a name from before the upgrade answered `unconfirmed`. Three copies of the test on two cores failed so in three runs of three.

The cause was [in the outbox](bugs/name-behind-a-search-gets-503.md). That `Put` waited three seconds for work that took up to 1.7 s without that pressure. The test is unchanged. It then passed 12 runs of 12 with three copies on two cores, and 21 of 21 on a whole machine that was busy. Six runs that shared four cores while the load was about 200 all ran out of the test's minute, half of them before the repeats.

## Live memory in the tenfold flood

A full run at `de769394` saw one validator's live memory grow by 5.6 MB, against a limit of 4.7. It kept no profile, so we profiled every validator at both of the test's moments.

The flood's writes are too large for the rounds, so each connection kept a goroutine and 22 KB of buffers for the three minutes that it may lie idle. The load holds 2,000 connections, and moves them to whichever validator answers late. So a validator had from 1 to 10 MB of them, and any stall between the two moments shifted megabytes for good. Now a connection that has lain idle for two seconds after a single write [moves to the rounds](bugs/idle-connections-keep-their-buffers.md).

| On a crowded host | Most growth | A validator's connections |
| --- | --- | --- |
| `a661bcde` | 3.0 MB | 2.8 to 10.7 MB |
| `de769394`, two runs | 2.3 and 3.9 MB | 1.0 to 7.9 MB |
| The same, with a follower paused four times for 0.6 s | 7.5 MB | From 3.6 to 8.7 MB there |
| With the change, and the same pauses | 3.0 MB | From 1.2 to 1.7 MB there |

With no pauses, seven floods after the change grew by 0 to 1.9 MB.

We take this for the cause, since nothing else in the profiles moved as far. The ingress's table of attempts, which we suspected first, did not show in them. What remains is bounded: the links' buffers and a second workspace for the rounds, which a burst can take.

One other step would fail the test. The third validator's first ID table ends at position 29,127, and the next table and the first filter then take 9 MB. The test's second moment begins at 22,000 on a quiet host, near 23,000 on a crowded one, and at 25,300 with those pauses. We forced that step by writing 7,700 more at the start, and left it alone, as it is the index's planned growth.

## A repeat at a validator that is cut off

One quick black-box run broke "a validator out of service says so". A gateway had retried a write at the cut-off validator that still held it, in the fault's last second, and got `unknown` within a millisecond. That is [the documented answer](bugs/curl-is-refused-for-a-write-in-the-validators-log.md), and the check was older than it. The check now takes that answer only if it comes at once, names the validator as the scope, and follows an attempt that this validator may hold. Three planted violations cover it.

The same run, on a host with four times as much work as cores, also missed the shares (2.01 times, against 2) and served 97% of the light gateways.

## The full run at `03328177`

One check failed. `TestGatewaysBehindSharedProxiesKeepTheirShares` saw 70 writes fail in its ten seconds under capacity, and allows none. That run did not print their reasons, and the test now does.

| Repeats | Failed |
| --- | --- |
| Four at a time, at a load of up to 90 | 7 of 12, all with `over_capacity`. In the one that we read, the refusals came in the second whose p99 rose to 400 ms. |
| Side by side at a load of 60: 0.5.0, `a661bcde`, `de769394` and the newest code, three times each | One, of 0.5.0 |
| On a calm machine, beside ten of the other clusters with which it ran in CI | 0 of 3, with a median p99 of about 76 ms |
| On a calm machine, alone | 0 of 3, with a median p99 of about 72 ms |

So a pause of a few hundred milliseconds fills the short queue, in 0.5.0 too. We take such a pause for the cause, but did not prove it. The host had withheld a tenth of the machine's time that day. [Flow control's first window](#the-last-two) is not ruled out either. We had the test run alone for a while. A model that had not made that change judged it looser, and we undid it. So the test is as it was, nothing is fixed, and it can fail again.

The next full run, at `3b9520c3`, failed the same test in its other phase. The flood cost the merchants 1.28% of their writes, and the limit is 1%. Its p99 under capacity was 137 to 258 ms, against about 76 on a calm machine, so the cores were probably short. We did not measure that, and have not ruled out the last changes to flow control (`91bd2c48`) or to idle connections (`0584ba28`). The test had passed in the full runs before those.

## Rush scripts on crowded cores

While we measured jobs for [the queue](one-queue-for-ci.md), other work held the machine's load at 35 to 230. All 34 rush scripts passed at loads of 36 to 92. Three failed above that.

| Script | Load | Failure |
| --- | --- | --- |
| `catch-up-holds-a-rush-to-a-calm-days-guess` | 231 | It got 1,487 writes a second, and needs 1,500. |
| `catch-up-turns-fair-shares-off` | 163 | 84% of the light gateways' writes got in, and it wants 85%. |
| `one-follower-without-far-links-stalls-a-rush` | 125 | It got 2,899 writes a second before its fault, and needs 3,000. |

Their timelines agree. The slowest answers took 200 to 700 ms where about 100 is usual, and flow control took that for a slow cluster and cut its window to a half or less. The first two then passed on 0.6.0 and on the newest code side by side, at a load of about 95, with 2,100 writes a second and 100% of the light writes. So the cause is starved processes, and no change to the product. The scripts are unchanged. CI now starts no such job while the cores are over 70% busy.

The other failures of those runs came every time, from changes that were under way. The races that the detector found are [with the queue](one-queue-for-ci.md#the-race-detector).

## The first full run from one queue

At `f2d5f090` it took 905 s, and three of 1,397 jobs failed. None was occasional.

| Job | Cause |
| --- | --- |
| `install` | Its list of what the client may link lacked the two packages that now check a reference for NFC. They are added. |
| `lint/python` | A new script had an unused import. |
| `TestAWriterFollowsRestoresOfTheLastRelease` | It ran validators of 0.6.0 on a log that this release had restored, which they now refuse. It upgrades them before that restore, as the changelog says, and asserts what it did. |

The test of shared proxies passed, with [its cause mended](stalls-under-capacity.md).

## The full runs at `26dad03b` and `e78c938f`

In the first, `rush-calls-a-quiet-kafka-partition-trimmed` could not be set up, since its random sender had written nothing. It now repeats until it has, and passed 8 runs of 8.

In the second, `TestTenfoldFloodCausesNoElection` failed. Only the end of the output was kept, which was a validator's log, and that shows no election. Six repeats passed, so the cause is unknown. The rule that gave credit through a stall is a suspect, as the test wants refusals from hung disks, and that rule has since been replaced. CI now repeats each failure's own lines at the end of its output.

## The full run at `712082c3`

Two of 1,429 jobs failed, and both were faults of the product.

| Job | Cause |
| --- | --- |
| `clients/conformance/TestGoClient` | [A stop saved too low a commit index.](bugs/stop-saves-only-what-was-applied.md) |
| `race/docs` | While a leader handed over, its own ingress changed a grant that the loop still read. The detector then failed a stop of `weir dev`, as it did within 12 tries by hand. The ingress now changes a copy, and 24 tries passed. |

## The full run at `445b3590`

The linter failed one function, and `TestUncommittedTailStaysBoundedAcrossElections` gathered 8 of its 20 terms, with the bound unbroken. That came every time, from `df7c9e63` on.

Each round of that test restarts two validators, and the next round made one of them a successor again. Before that commit a new leader began at a small part of the true rate, which took the test a second longer. Now the restarted validator was under a second old when the lead was handed to it, and another won.

We first had the test pick another successor, which was wrong, since the fault was the product's. A log of each step showed that the leader never asked Raft for the transfer. It was still waiting for its writes to drain, and it sized that wait by the successor's sync delay, which is long just after a catch-up. A drain waits for a majority's disks, so their delay now sizes it. The test is as it was, and gathers its terms in 11 s.

Its logs also showed a needless warning. Just after a start, upkeep can read IDs that are not yet applied, and the status shows that failure until its next try.

## The second full run at `0f98b8de`

`TestTwoReleasesOutlastFaultsTogether` failed, after five passes. On a machine with a load of 20 to 60 it failed four runs of seven, each time as a wiped validator stayed behind under a leader of 0.6.0.

That release holds back only for a validator within eight seconds of the front. The test trims just before the wipe, so that little is left to copy. But a peer drops trimmed records only once it has sealed their IDs, and a joiner starts where the peer's files do. Joiners began 45,000 to 94,000 records behind, which is 7 to 14 s of those disks. So the test asked of 0.6.0 what it cannot do, and no change to the joiner would help, since only the leader can give slack.

| Option | Verdict |
| --- | --- |
| End the load until it has joined | That was tried for 0.4.0, and judged looser, as nothing then joins in a rush. |
| Trim again until the files have gone | The join's own seconds and its copy of the index still come near eight. |
| **A faster disk for a joiner that begins over six seconds behind an old leader** | Chosen. It still joins in the rush and within the same minute. A nearer joiner, and any under a new leader, gets no help. |

A model that had not written this change judged it sound. The old test asked for a pace that 0.6.0 never promised, and every check of the answers stands. Most joiners under an old leader now get the faster disk, so their pace there is hardly tested. Its waits had come to allow a minute each, and one minute in all is restored.

## A promise that the black box left unexercised

One full run ended with "a majority with no room acknowledges nothing" unexercised. That check needs full disks that store nothing, and a file that a validator was about to delete makes room. The black box filled the disks up to six more times, and that run had no luck in any. Those further fills now use a lab disk that gains no room from a removal. The first fill and every check are unchanged.

We first made only one such fill. That stored 13 KB all the same. In seven more, one did too, and there it was a new segment whose start had been written before the fill, and which got its name afterwards.

## A record that kcat's log split

`dead-static-kafka-member-fences-its-successor` failed once in a full run, and then 3 times in 60. The member had read its record. But kcat prints a record in pieces, and the script kept its debugging lines in the same file, so one of them landed between `record` and `6`. They now have a file each.

## One pass over the short jobs, at a load of 175

| Job | Cause | Change |
| --- | --- | --- |
| `TestAResumedClusterPicksNoneOfItsOwnPeerPorts` | Another test took a port between two of its runs. | It begins afresh after a clash, twice at most, and makes 80 runs in place of 50. The bug that it guards against clashes in one run of six. |
| `TestPrintedStepsMakeAClusterThatGrowsAndChangesItsCA` | It read from a new validator before that was listening. | It waits for the port. |

## The full run at `03cab258`

Only `blackbox/full` failed, when a validator that it had paused died of SIGHUP. The shell that had started the run in the background ended in that very second. Linux then hangs up an orphaned group of processes if one of them is stopped. Start a run that outlives its shell with `setsid`.

## An hour of repeats of the Go tests

We repeated the jobs that use real processes or real time, apart from the scripts of known issues. The machine's load was mostly 130 to 250, and no failure showed a wrong answer.

| Jobs | Runs | Failed |
| --- | --- | --- |
| 606 of under 15 s | 2,646 | 0 |
| 74 longer ones | 433 | 3 |
| The whole product in simulation | 26 | 0 |
| The full black box, and its drill | 5 and 8 | 0 |
| The timed ones, in the crowded first part | 21 | 7 |
| The timed ones, at loads of 45 to 121 | 34 | 0 |

| Test | Cause | Change |
| --- | --- | --- |
| `TestAWorkerGetsAndKeepsItsLeaseWhileSyncsAreSlow`, then 4 runs of 30 | Beside a checkpoint, a save waits for four syncs. At 2.5 s each, that is exactly the ten seconds of a command. | Syncs take 2.1 s, and 40 runs passed. Both planted bugs failed every run: a batch that is given up after two seconds, and a lease that an answered save does not renew. |
| The conformance case of legs, then 6 runs of 12 on one core | It wanted a single try to get 701 repeats looked up, and a slow leader rightly answers `lookups_busy`. | It repeats a try that gets this answer. |
| The same, once after that change | By the code, a validator that has yet to apply `set_bundles` rightly refuses a try as `catching_up`. | The cases wait until every validator has applied a command. With both changes, 24 runs passed on that core. |
| `TestTheFirstWriteSurvivesKillingAllNine`, found by reading | CI runs two copies, and each picked one of ten rows of ports at random. | It reserves its row. |
| `race/docs`, once at a load of 226 | A starved leader handed over just as the manual's `weir status` asked, which then exited with 3. | None. It can fail again. |

Each of the seven timed failures missed a limit on real time, at a load of 130 or more. We take starved processes for the cause, and changed no limit. These were the thinnest margins in the calmer runs.

| Figure | Measured | Limit |
| --- | --- | --- |
| Goodput beside a slow minority, over that without it | 1.01 and 1.05 | At least 0.9 |
| New writes a second beside late retries | 296 to 298 | At least 270 |
| The longest gap when a region is lost | 1,604 to 1,617 ms | At most 2,000 |
| The quick black box's most served gateway, over its least | 1.33 to 1.44, but up to 3.2 on crowded cores | At most 2 |

### Four earlier changes, checked

A model that had not written these changes found each as strict as what it replaced.

| Change | Why |
| --- | --- |
| The black box's later fills | The first fill and the checks are the same. A later fill leaves less room, so the check of a majority with no room binds more often. |
| kcat's two files | The script still searches both. With release 0.5.0 it showed the bug in two runs of two. |
| `TestAResumedClusterPicksNoneOfItsOwnPeerPorts` | With its bug planted it failed 50 runs of 50, and without it none. |
| The wait for a listener | It ends after a minute, and the read and its check are the same. |

## An hour of repeats of the scripts

We read all 424 scripts of known issues, and made 1,271 runs of them, mostly at loads of 110 to 250. Sixteen failed, all at a load over 100. Each script ran once at least, and most ran two to four times, so a failure that comes once in a hundred runs may well be left. We also logged how much of its limit each wait had used.

| Script | Seen | Cause | Change |
| --- | --- | --- | --- |
| `disks-that-fill-in-a-rush-never-forget-ids` | 3 of 7 runs | In a rush the log lags its retention by over 20 MiB. Those trims came after the fill, whose margin was 8 MiB. | It fills far past the mark, and goes to 8 MiB once the files rest. |
| The same | 7 of the next 20 | A file of IDs goes only when the horizon has passed all of it, and one merged file held every ID. That is now [a known issue](../docs/known-issues.md). | It trims every record first. It then passed 20 of 20, and failed 2 of 2 with the product's fix undone. |
| `readers-unseat-a-leader-with-one-core` | 2 runs, and 4 of 4 with busy loops on that core | Its leader is pinned to a random core. Other work ran there, and three scripts pin busy loops in the same way. | Cores are drawn under a lock, and its validators have the highest priority. It passed 20 of 20 at a load of 190. |
| `archive-readers-take-twice-their-memory` | 1 of 26 | [The product came too near its limit.](bugs/archive-readers-take-twice-their-memory.md) | The cache holds four large objects. |
| `kafka-search-of-the-archive-holds-live-partitions` | 4.5 s, against a limit of 5 | [A record waited for two downloads.](bugs/kafka-search-of-the-archive-holds-live-partitions.md) | It waits for one. |
| `lookup-in-the-archive-never-ends` | 1 run | The bucket held twice its eight objects. We take it that a second validator uploaded them too. | It is staged afresh. |
| `merge-with-no-room-keeps-expired-ids` | 1 run | Its disk had less room than it meant to leave, probably since trims lagged. | Its disks are twice as large. |
| Seven that judge the rates of a rush | 9 runs | In the timelines that we read, answers took from half a second to six, so we blame the cores. | They are unchanged, and [run apart](one-queue-for-ci.md#a-calmer-queue). |
| `power-cut-after-a-vouched-move-loses-the-log` and `archive-never-catches-up-after-a-takeover` | 1 run each | A new cluster was not ready within 30 s, and a load was too light. The machine's load was 219 and 165. We did not trace them further. | None |

Reading found two scripts that could draw the same sockets in `/tmp`, and eight that looked once, or slept, where they had to wait. Seven waits of a set-up had under a third of their time to spare, and are longer.

Eighteen scripts have a set-up that they cannot force, such as that no election comes. They now check it with `need_luck`, which stages the script afresh, three times at most. A broken promise, a rate or a plain `need` is never tried again.

The shared disk was not at fault. Of 25,442 small syncs beside these runs, 99% took under 50 ms, and the slowest took 321.

## A test that waited for its own port

The first two full runs from the calmer queue had one failure between them. `TestEverySampleBackupCanBeImported` waited 15 minutes for port 15882, which a sample's validator once had, and which a restore must find silent. The validator of an earlier sample had drawn that port, and ran until the test ended. By calculation that comes once in about a hundred runs of such a test. Three tests restored several samples like that, and each sample now has a subtest. No check has changed.

## How near the fault tests come to their limits

We logged each wait beside its timeout, and each leader's view of its disk and its links. Then we repeated the timed tests, the other fault tests and the black box, about three at a time on eight cores. So these runs were more crowded than CI's. No test was changed.

### Two faults of the product

| Job | Failure | End |
| --- | --- | --- |
| Slow syncs everywhere | A needless election, in one full run and in one of our first 25 or so | [Fixed](bugs/healthy-leader-blames-its-slow-syncs.md) |
| The floods beside busy loops, and once the slow syncs | A leader gave way for its host, or for distance. | [Fixed](bugs/leader-gives-way-when-all-are-short-of-cores.md) |

### After both fixes

None of these runs failed. So few runs cannot show a failure that comes once in a hundred, and the margins say more.

| Job | Runs | The thinnest margin |
| --- | --- | --- |
| Slow syncs everywhere | 31 | A wait came within 0.5 s of what its queue explains. |
| Five leader changes | 8 | The last return took 36 to 44 s, of 60. |
| The quick black box | 12 | After the faults, the most served gateway got 1.26 to 1.75 times the least, and may get 2. |
| Shared proxies | 8 | The flood cost the merchants nothing in seven runs. It cost 0.62% in a crowded one, and the limit is 1%. |
| The two floods | 5 | Goodput was 0.94 of capacity, and must be 0.8. |
| A lost region | 5 | The longest gap was 1,603 to 1,625 ms, of 2,000. |
| Power cuts | 4 | No return took over 6.4 s, of 60. |
| A failed leader | 3 | Commits resumed within 1.8 s, of 5, in the run that we read. |
| The full black box, and its drill | 2 each | We measured none. |
| The upgrade | 1 | The longest gap was 0.3 s, of 2. |
| The other fault tests, two of them only in part | 1 or 2 each | No wait used over a quarter of its time. |

### What varies

**Five leader changes.** The last leader loses power, and reads its whole segment again from a disk of 0.5 MiB a second. That takes as long as the rush has lasted, and the cluster then gives up only a tenth of its rate for it. So the return takes about six times that long. A waypoint comes at 4 MiB, which should bound it. With the log just under that size, three runs took 45 to 49 s.

**Slow syncs.** The test waits for one commit on disks that take 2 s for each sync. That comes after one turn at the disks or after several, so the test takes about 21 s or 35.

**Power cuts** took 30 to 50 s, for eight returns of 2 to 6 s. We did not see the run of 68 s again.

**The floods' change of disks.** What was taken for the fast disks then waits for up to 4.2 s, and a write times out at 5. By arithmetic, the load's 2,000 connections cap that at about 4 s.

**A lost region.** The gap is the client's 1.5 s of silence, and a tenth of a second more. Only a pause of the host of 0.4 s at that moment would fail it.

### What may fail next

- **Shares in the quick black box.** In two runs that we read, commits dipped about once a second after the faults, probably for upkeep. Obedient gateways lost more in each dip than flooders did. We tried no change.
- **A backlog that every disk has.** A leader compares the age of its whole backlog with its followers' delays, which cover only two syncs. In the floods its disk so looks stalled for a moment, and only the memory of slow syncs excuses it. That always sufficed on calm cores, and our one attempt to provoke it in the simulation failed.
