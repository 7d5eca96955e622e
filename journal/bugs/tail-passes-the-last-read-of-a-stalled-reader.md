# A worker's cursor passed the last read of a reader that hung

It is what [an earlier fix](tail-passes-what-its-pipes-reader-never-handled.md) left of a bug that a black-box test found, by a model that had not written the code.

## How it showed

In `weir tail --consumer | handler` on a quiet shard, the handler took the last record, hung and was killed. The record never came again.

## Cause

An empty pipe looks the same to its writer whether the reader waits or hangs, so the last read counted after two seconds.

## Fix

After those seconds the tail finds the pipe's readers in `/proc`. The read counts once one of them sleeps in a `read` of that very pipe, or in a `select` or `poll` [that lists it](tail-misjudges-what-its-reader-waits-for.md). Until then the tail looks again each second. Where a host hides a process's system call, the tail goes by the kernel function in which it sleeps, if it reads no other pipe.

## What is left

An event loop sleeps in one place whether its work is finished or waits for a database. A reader of another user or container, or behind a socket, cannot be seen at all. For those the two seconds remain, which is a known issue.

| Option for those | Verdict |
| --- | --- |
| Never count the last read. | A quiet shard would keep a lag for ever, and with `--hold-retention` fill the disks. |
| Send the next line's first byte as a probe. | A reader that takes it cannot give it back, so a stop would leave half a line. |
| Count the `SIGIO` that Linux sends a writer at each read. | The read that takes the last byte sends one too, and the writer cannot know how many reads took bytes. An event loop sends none while it waits. |

Those three were only reasoned.

## Cost

A look at every process's open files when a shard first falls quiet, and each second while its reader works. A handler that is still at work two seconds after a stop gets its last read again.

## Test

`TestAReaderIsAtWorkUntilItWaitsForItsOwnPipe`, `TestALastReadCountsOnlyOnceItsReaderIsThroughAndAStopWaitsOnlyForTheFirst`, and `test/known/fixed/tail-passes-the-last-read-of-a-stalled-reader.py`, which failed before. `test/known/bugs/tail-passes-the-last-read-of-a-reader-that-it-cannot-see.py` shows the rest.
