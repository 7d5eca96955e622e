# The drill and the timed tests failed when their host paused

The drill failed one full run, and the tenfold flood another. We traced both, and then repeated the timed tests and the black box to find the next failures first. A script stopped their processes for 0.1 to 0.6 s every few seconds, either all at once, as a busy host does, or one at a time. They had seven cores of a machine whose load was 60 to 290. No run showed a loss or a wrong order.

## The drill: the test was wrong

It reported `catching_up`, with a hint of 151 ms and no pace, for one of its 30 writes to an ended epoch. The drill registers a gateway at the leader, and at once writes through every validator. One that has yet to apply that command, and cannot show in 0.5 s that it is current, rightly says `catching_up` to a write that names no epoch. With one follower's syncs slowed for a second, the old drill gave exactly that answer after both changes of epoch, and the new one passed.

| Option | Verdict |
| --- | --- |
| Accept `catching_up` and `no_leader` | A validator could then give them for ever. |
| Wait until every validator knows the gateway | A true `no_leader` would still fail it. |
| Repeat for up to a minute | An independent check of this on 0.6.0 found that it hid an outage of 15 s. |
| **Repeat for up to 5 s, and only after a refusal that the validator's status explains** | Chosen. All 30 answers of `wrong_epoch` are still needed, and `no_leader` passes only where no epoch is named. |

`TestALateWriteIsPutOffOnlyByARefusalThatTheStatusExplains` holds those rules. A build that takes writes with no epoch was reported 20 times. One that stops serving for 15 s when a gateway is added was reported 4 times.

We read the rest of the black box for the same mistake. Both set-ups took a change of leader during their registration of gateways for a failure, and now outlast one for 5 s. The other checks judge only final answers, or allow these refusals. The drill still gives a removed validator one second to learn of it, which never failed.

## What the pauses showed

| Job | Failure | End |
| --- | --- | --- |
| The flood, five leader changes and shared proxies | Writes were answered `leader_lost`. | [Fixed](pause-of-a-host-ends-its-sessions.md) |
| The flood, and a failed leader | A needless election | [Fixed](pause-of-a-host-causes-an-election.md) |
| The upgrade | A move of the lead never came. | [Fixed](move-of-the-lead-waits-for-a-handover-that-was-given-up.md) |
| The quick black box | After all validators had rebooted, two said `trimmed` for later times. | By their logs, they had deleted files before a checkpoint held the times. That was [fixed](trim-in-steps-forgets-its-times-at-a-restart.md) meanwhile. We did not stage it again. |
| The same run | Light gateways got 95% at the first attempt, in six seconds that had a pause of 0.6 s. | We blame the lost sessions. Three runs with pauses passed after that fix. |
| Shared proxies, after the fixes | With seven pauses of 0.4 to 0.6 s, 5 writes were refused under capacity, and the flood cost the merchants 1.8%. | Unchanged. Writes are only meant to [wait through one stall](../stalls-under-capacity.md) of up to half a second. |
| A lost region | The longest gap was 2,448 ms, and the limit is 2,000. | Unchanged. The usual gap is 1,600, so one pause of 0.4 s within it fails the test. |

`weir status` also [called a handover an outage](status-calls-a-handover-an-outage.md), which had failed the manual's examples once.

## The counts, after the fixes

| Job | With no pauses | With pauses |
| --- | --- | --- |
| The two floods | 21 passed in a row, ten or more of each | 2 passed, with 22 and 28 pauses |
| The drill | 10 passed | 15 passed, and 1 failed |
| Shared proxies | 5 passed in a row | 1 failed |
| Slow syncs, and a slow minority | 5 each passed in a row | Not run |
| The quick black box | 6 passed | 3 passed |
| A failed leader, five leader changes and flipped bits | 5 each passed | 1 each passed |
| A failed sync, and late retries | 5 each passed | Not run |
| A lost region | 5 passed | 1 failed |
| The upgrade | 5 passed | 1 failed, before its fix |
| The full black box | 3 passed | 1 passed |

The drill's first 22 runs passed in a row, on three builds. The table leaves out the crowded runs below that failed.

## Crowded cores

We first ran a flood, another timed test and two drills together, which made about six runnable threads a core. We had lowered the drills' priority, in vain: Linux shares the cores between sessions first, and each had its own.

| Job | Failed | How |
| --- | --- | --- |
| The floods | 7 of 7 | Each had a handover because the leader's "host is busy", and no `unknown`. One also lost goodput, and one grew in memory. |
| Shared proxies, and a slow minority | 1 of 2 each | Answers took 300 to 1,200 ms in the first, and the second had such a handover. |
| Slow syncs | 1 of 2, and 19 of 24 when six more ran at once | Most leaders gave way for slow cores or distance. Two blamed their disks. One of those we traced: a sync had waited 4.56 s, where the rule allows 4.56. |
| The drill, at the lowest priority beside a flood | 1 of 4 | Each try took half a second, and three followers were out of service for over 5 s. By their answers they took their links for congested. |

So a leader still gives way when every validator is short of the same cores, though its successor is no better off. We made no attempt on that, and changed no limit. With the cores less crowded we saw none of it, and CI gives these jobs [cores of their own](../cores-of-their-own.md).
