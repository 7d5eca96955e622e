# A suspended `weir write` hung the gateway's other runs

Found by a black-box test by a model that had not written the code.

## How it showed

Another run hung in silence, past `--wait` and the first Ctrl-C.

## Cause

Each chunk takes the lock of the notes, and the wait for it had no end.

## Fix

The lock is polled until an interruption or `--wait`, which counts as at least 5 s here. The error names the lock.

## Test

`TestAWaitForTheNotesEndsWithThePatienceOrAnInterruption`.

## What else was weighed or tried

Going on without the lock would let two runs send the same line under two IDs.

## Cost

The other runs still cannot write while the suspended one holds the lock.

## Why it needs no test

`weir write` now [derives its IDs from the job's name](../write-jobs.md), and keeps no note. Runs share no file and no lock.
