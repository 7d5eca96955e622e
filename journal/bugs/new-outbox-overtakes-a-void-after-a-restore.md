# An outbox that had never reached the cluster did not let voids go first after a restore

Found by a black-box test by a model that had not written the code.

## How it showed

A new outbox took a transfer while it was cut off. That was cancelled at the other outbox, an earlier backup was restored, and the transfer was paid at once.

## Cause

A folder with no epoch took the log's, and so saw no restore.

## Fix

At its first contact with a log that has ever been restored, an outbox yields too, unless it started empty and reached the log within a second.

## Test

`TestAnOutboxThatHadNeverReachedTheLogLetsVoidsGoFirst`. The script is `test/known/fixed/new-outbox-overtakes-a-void-after-a-restore.py`.

## What else was weighed or tried

The log does not say when its epoch began. The first attempt went only by the transfer's age, and failed: a small cluster is restored in under a second.

## Cost

A new outbox that starts in an outage waits 80 s once, even if the restore was long ago.
