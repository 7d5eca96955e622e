# A job with a time limit repeated a slow record for ever

Found by a black-box test by a model that had not written the code. [An earlier fix](tail-passes-what-its-pipes-reader-never-handled.md) caused it, and no release has it.

## How it showed

In `timeout 2 weir tail --consumer | handler`, one record took the handler longer than that. It finished that record in every run, and got it again in the next.

## Cause

A record counts once its reader has come back for more, and by then the tail had left.

## Fix

If the reader has taken a whole record and none counts yet, a tail that is told to stop waits until one does. It says so after three seconds. The wait ends with the reader, or at a second signal. So every run whose reader starts in time passes at least one record.

## What else was weighed or tried

To count the read would bring the loss back. A limit on the wait would only move the bug. To wait at every stop would let any stalled reader [keep the tail from ending](tail-ignores-a-signal-while-its-pipe-is-full.md).

The first version looked every 20 ms whether a record counted. In that time a quick reader took all of 100 records. Printing now ends with the count.

## Cost

A reader that hangs in its very first record keeps the tail until a second signal. What was in the pipe at the stop comes again, as before.

## Test

`TestALastReadCountsOnlyOnceItsReaderIsThroughAndAStopWaitsOnlyForTheFirst`, and `test/known/fixed/timed-job-with-a-slow-handler-repeats-one-record-for-ever.py`, which failed before.
