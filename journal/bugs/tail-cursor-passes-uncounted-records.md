# A tail's cursors passed an undated record before it was counted

Found by a black-box test by a model that had not written the code.

## How it showed

A tail of a range printed positions 1, 2 and 4, and was resumed from the last. Neither tail said that a record had been left out.

## Cause

A validator held back an empty piece for half a second, even one with a count. The count then followed the next records.

## Fix

A piece with a count is sent at once. The clients also deliver records only with their line of progress.

## Test

`TestATailCountsAnUndatedRecordBeforeAnyCursorPassesIt`. The script is `test/known/fixed/tail-cursor-passes-uncounted-records.py`.

## Cost

A tail that passes many undated records sends more lines of progress.
