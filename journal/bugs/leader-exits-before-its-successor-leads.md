# On slow disks, a stopping leader left before its successor led

Found by a black-box test by a model that had not written the code.

## How it showed

With syncs of 700 ms, a leader that was sent SIGTERM exited after 2 s, and commits resumed only after 5 to 6 s.

## Cause

A shutdown gave up after five election timeouts, which do not grow with the time of a sync.

## Fix

It waits six of the slowest voter's syncs longer, up to 18 s.

## Test

`TestOnSlowDisksAStoppingLeaderWaitsForItsSuccessor`, in the simulation, which failed without the fix.

## What else was weighed

Two earlier versions did not wait for a disk whose delay was over 2.5 s, and then 5 s, since that was taken to hang. Under load, with log files of 1 MiB, a change can wait 7 s at a disk that works, and the leader left early. The test was then given larger files. It has those of 1 MiB again, and no disk is left out.

## Cost

A leader that finds no successor takes up to 20 s to stop, if any voter's disk hangs.
