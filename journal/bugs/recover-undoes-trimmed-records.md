# A forced recovery undid trimmed records

It was found by a black-box test by a model that had not written the code.

## How it showed

A validator had trimmed 100 records and kept their IDs. After the loss of its file of records, or with one bad bit in a trimmed record, a recovery ended the log before the trim point and cut the IDs. The trimmed writes then committed again.

## Cause

acd301b let a recovery cut sealed IDs, and nothing compared the log's new end with the trim point. The last check could not see it, since the new epoch's trim point had been moved back by then.

## Fix

The plan refuses if it would cut IDs and the folder's state is trimmed past the log's end.

## Test

`TestARecoveryUndoesNoTrimmedRecord`, which failed before the fix.

## What was tried

The first form of the test lost the log before a checkpoint held the trim. The folder then has no trace of it, so the trim is lost with the entries around it, and the recovery goes on. Refusing every cut of sealed IDs would cover that, but would bring back `drop-from-damage-refused`.

That form, and a start that hid the loss of files, were [mended later](recover-undoes-a-fresh-trim.md).

## Cost

Such a folder cannot be recovered, as in 0.3.0. It takes another folder or a backup.
