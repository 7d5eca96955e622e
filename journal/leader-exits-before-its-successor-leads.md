# On slow disks, a stopping leader left before its successor led

Found by a black-box test by a model that had not written the code.

## How it showed

With syncs of 700 ms, a leader that was sent SIGTERM exited after 2 s, and commits resumed only after 5 to 6 s.

## Cause

A shutdown gave up after five election timeouts, which do not grow with the time of a sync.

## Fix

It waits six of the slowest voter's syncs longer, up to 18 s. It does not wait for disks that have hung for over 5 s.

## Test

`TestOnSlowDisksAStoppingLeaderWaitsForItsSuccessor`, in the simulation, which failed without the fix.

## What else was weighed

A first version took a delay of 2.5 s for a hung disk. Under load a change can wait for several syncs of 700 ms, so the test failed with that. With log files of 1 MiB, one seed still had changes that took 7 s, and the leader left early. The test uses files of 64 MiB, and that case remains.

## Cost

A shutdown on slow or hung disks takes longer.
