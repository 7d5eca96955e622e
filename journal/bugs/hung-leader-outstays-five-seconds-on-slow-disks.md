# A hung leader on slow disks stays for over five seconds (open)

Found by a black-box test by a model that had not written the code.

## How it showed

Three validators whose syncs took 600 ms were in a rush, and the leader's disk hung. Nine takeovers of 16 took over the promised 5 s, and the longest took 7.4 s.

## Cause

A leader blames its disk only once that is well behind the median, which a rush has already raised to over a second. Its successor must then store its backlog, and sync for its election.

## What was tried

[Lower limits](handover-fails-again-and-again.md) unseated healthy leaders, and still did not reach 5 s. [Two later changes](../what-a-power-cut-leaves-cold.md#a-hung-leader-on-slow-disks) bring the simulated median under it. [Judging a sync by its bytes](../checks-of-0.7.0-handovers.md#what-was-mended) ends the takeovers of 8 to 11 s. Some simulated ones still take 5 to 7 s.

## Test

The script no longer showed it, with 3.6 to 4.6 s in twelve takeovers, and is retired. `TestOnSlowDisksALeaderWhoseDiskHangsHandsOverAtTheFirstAttempt` allows 7 s, and passes with `-script-seeds 100`. Before, it failed at seed 3.
