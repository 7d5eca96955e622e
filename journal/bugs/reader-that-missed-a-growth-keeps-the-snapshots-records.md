# A reader that missed a growth kept what old snapshots gave it

Found by a black-box test by a model that had not written the code.

## How it showed

Three of seven went back to snapshots from before a growth, and served a reader. It later went on in the true log, skipped one payment and got another twice.

## Cause

Its cursor had the ended epoch, and a position before the growth. Those snapshots elect a leader in the next term, which the true log may have used too, so the cursor could equal a true one. Refusing every cursor of an ended epoch would make each reader undo all its work at each growth.

## Fix

[A cursor names its stretch of history](../snapshots-from-before-a-growth.md#a-cursor-names-its-stretch-of-history), and the snapshots' election begins one that the true log lacks. The reader gets `wrong_epoch`, with nothing kept. That entry has the options and the costs.

Pages, tails, gRPC, a worker's own cursor and `weir consumer resume` all judge a cursor by `Info.Rewind`, so they share the fix. A position with an epoch, and a Kafka offset that a client stores itself, have no room for a stretch.

## Test

`TestSnapshotsFromBeforeAGrowthShareNoCursorWithTheLog` and `test/known/fixed/reader-that-missed-a-growth-keeps-the-snapshots-records.py`.
