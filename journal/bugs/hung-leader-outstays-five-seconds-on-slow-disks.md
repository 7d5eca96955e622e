# A hung leader on slow disks stays for over five seconds (open)

Found by a black-box test by a model that had not written the code.

## How it showed

Three validators whose syncs took 600 ms were in a rush, and the leader's disk hung. Nine takeovers of 16 took over the promised 5 s, and the longest took 7.4 s.

## Cause

A leader blames its disk only once that is well behind the median, which a rush has already raised to over a second. Its successor must then store its backlog, and sync for its election.

## What was tried

[Lower limits](handover-fails-again-and-again.md) unseated healthy leaders, and still did not reach 5 s.

## Test

`test/known/bugs/hung-leader-outstays-five-seconds-on-slow-disks.py` shows it.
