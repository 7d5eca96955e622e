# A worker's cursor passed records in its reader's buffer

Found by a black-box test by a model that had not written the code.

## How it showed

In `weir tail --consumer | handler`, the handler stalled in a backlog and was killed. The 86 records in its buffer never came again.

## Cause

A record counted once it had left the pipe, and nearly every program reads through a buffer.

## Fix

A record counts once the reader has taken it and then come back for more, which a program that handles its lines in turn does only when its buffer is empty. So `Apply` must go on to the next page before the last is done, for which it returns `client.ErrPending`. If there is nothing more to give, the last read counts once the reader has outlived it by two seconds.

## What else was weighed or tried

The two seconds left a gap, which [a later fix](tail-passes-the-last-read-of-a-stalled-reader.md) has narrowed: a reader that hangs on a quiet shard's last read, and dies later. A pipe's writer cannot tell a reader that waits from one that hangs. `/proc` shows a blocked `read`, but no event loop. A blank line as a probe would change the output, and in `--raw` pass for a record. Never to count the last read would leave every quiet consumer with a lag, an alert and a hold on retention. Acknowledgements would be a new protocol that no existing handler speaks. Nothing can see into a program that reads ahead of its work, so the manual sends those to a file or a client.

The first version's timer looked at its deadline only once. On a crowded machine it came just before that, so a quiet shard kept its lag until the next record. It now waits out the rest.

## Cost

After a crash, the reader's last buffer comes again too. A quiet shard's cursor is up to two seconds later, and a worker that is stopped may take that much longer to exit. A backlog of 600,000 records into `cat` took 1.4 to 1.5 s, against 1.1 to 1.4 s.

Another such model found a further cost, [which is fixed](timed-job-with-a-slow-handler-repeats-one-record-for-ever.md): a job whose time limit was shorter than one record's work repeated that record in every run.

## Where else it was looked for

Sockets get the same rule. Kafka's clients have [the same trap](kcat-commits-a-record-that-it-never-printed.md).

## Test

`TestARecordInAReadersBufferDoesNotCount`, `TestALastReadCountsThoughItsTimerComesEarly`, `TestALastReadCountsOnlyIfItsReaderOutlivesItAndNothingMoreWaits` and `TestAPendingPageCountsOnlyThroughDone`.
