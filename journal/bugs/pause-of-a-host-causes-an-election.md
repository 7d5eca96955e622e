# A pause of the whole host caused an election

Found by a model that had not written the code, as it repeated the timed tests with all their processes stopped now and then.

## How it showed

With pauses of 0.5 to 0.6 s, two of the seven cases of `TestFailedLeaderIsReplaced` had a needless election. So did the tenfold flood, once [its sessions outlasted the pauses](pause-of-a-host-ends-its-sessions.md). The logs said `handing over` for "its disk is stalled", or that "the leader's links lag".

## Cause

Two waits counted the validator's own pause against something else.

- A change that was queued for the leader's disk had waited over 0.5 s when the process woke. If a follower's sync ended first, the leader took its own disk for stalled.
- The newest beat on a follower's link was as old as the pause. If a majority saw that before the next beat, they shunned the leader.

## Fix

Both waits now leave out the loop's own pauses, up to 2 s, by the same record as sessions. A disk or link that really fails during a pause is noticed that much later.

We could instead have had the log's writer leave pauses out of all its delays. But flow control and elections read those too, and there a pause is a real delay. A rule that only waited a moment after each pause would never replace a hung disk on a host that keeps pausing.

A follower's judgement that its own link is congested already needs the lag to last, so it is unchanged.

## Test

`TestAPauseOfTheWholeHostCausesNoElectionAndNoDoubt` pauses a simulated cluster ten times. It had three elections without the first part, and two without the second. Our first version of it passed without either, since a simulated leader is not late after a pause unless it is made so.
