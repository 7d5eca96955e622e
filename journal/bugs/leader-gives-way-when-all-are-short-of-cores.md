# A leader gave way when every validator was short of cores

Found by a model that had not written the code, as it [repeated the floods on crowded cores](tests-fail-when-their-host-pauses.md#crowded-cores). Release 0.6.0 has the rules that cause it.

## How it showed

The tenfold floods failed 7 runs of 7 there, each with a handover because the leader's "host is busy". The successor was no better off, and a handover can leave writes `unknown`.

## Cause

A leader gives way to a voter whose links are three times as quick, and that has passed a trial of their width. But an equal host is not equally late. The leader has the most work, and Linux gives a core sooner to a process that mostly sleeps. We logged each validator's delay beside how late its loop was for its ticks.

| Nine validators in a flood | A follower's ticks are late by | The leader's | The leader's delay |
| --- | --- | --- | --- |
| With cores to spare | Under 1 ms | 0.4 ms | 0 to 4 ms |
| On three cores, beside busy loops | 3 to 6 ms | 8 to 15 ms | 67 to 92 ms |
| With less than a core in all | 4 to 30 ms | 100 to 130 ms | 270 to 385 ms |

The same waits lengthened even the leader's shortest round trips, so it also gave way to a voter that seemed nearer to a majority.

## Fix

Each validator now averages how late its ticks are over three seconds, and tells that in its pulses. If eight of the leader's own waits explain its delay, it gives way for quickness or nearness only to a voter that waits under a fortieth of that delay. So it still leaves a starved host for a calm one.

| Option | Verdict |
| --- | --- |
| Never move a leader whose own waits explain its delay | One that is held to a tenth of a core would keep the lead. |
| A follower that waits for cores fails the trial | It needs no new field. But a busy host would then also keep a leader whose link is thin or lost. |
| Ask a larger ratio of the followers' delays | The jitter of far links would pass for a want of cores. |
| Have the trial use as much CPU time as the leader does | It adds load just when there is none to spare. |
| **Compare the waits of the loops** | Chosen. Only it was built. |

The rule that excuses a leader's spikes could not serve. It counts only gaps over 20 ms that stand out from the rest, and read zero in the table's last row.

## Measured

We played the first seconds of the flood on four cores beside three busy loops, with each build side by side.

| | Before | After |
| --- | --- | --- |
| Handovers for quickness or nearness | 8 in 6 runs | None in 6 runs |
| A leader with a tenth of a core, beside calm followers, is replaced after | 3.9 to 4.3 s | 3.8 to 4.2 s |

## What it costs, and what is left

A pulse is four or five bytes longer. A leader that is far more starved than the others now stays for half a minute, if they wait over a fortieth of its delay. At first it stayed for good. A model that had not written the code then held a leader to 5% of the time beside followers that had 75%, and about half of a light load was refused. Waits cannot tell that from equal hosts, so after that time it tries a successor, and `TestAStarvedLeaderTriesASuccessorAtLast` fails without the limit. A voter of an older release tells no wait, and is judged as before.

On cores that crowded, the flood still left writes unanswered or unsent in most runs. Once a leader handed over because it reached too few voters. In another run its log fell 2.3 s behind the majority's, and it rightly gave way for that.

## Test

`TestALeaderStaysWhileAllAreShortOfCores` has the leader of a simulated cluster wait far longer than its followers, whichever leads. It failed without the fix, as did two rows of `TestWhenALeaderHandsOver`. `TestASlowLeaderGivesWayOnce` holds the other side.
