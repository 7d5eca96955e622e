# Readers unseated a leader that had one core

Found by the project's own checks of a release.

## How it showed

300 readers replayed the log of a leader on one core, and caused an election within 20 s. Meanwhile its `/healthz` took 150 ms at the median, and up to 1.9 s.

## Cause

A lane lets one reader work at a time, but each hands its slot straight to the next. So the core never ran out of work, and the Go runtime then looks at the network only every 10 ms, and puts what it finds at the back. A peer's message waited that way at each step. Signature checks and new requests took turns for this reason already, and readers did not.

## Fix

After each millisecond of work, a lane's slot waits until the runtime has polled the network. That covers pages and tails on every port. In the same script `/healthz` then took 12 ms at the median and 88 ms at most, on a crowded machine.

## Test

`TestReadersYieldAfterEachMillisecondOfWork`, and `test/known/fixed/readers-unseat-a-leader-with-one-core.py`.

## Cost

Three system calls for each millisecond of reading. While the cores are full, readers now wait for writes. The script's readers got 3.5 and 4.0 GiB in two runs, against 4.8 and 1.3, which a crowded machine leaves unclear.
