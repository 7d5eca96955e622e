# A reader that missed a growth keeps what old snapshots gave it

Found by a black-box test by a model that had not written the code. It is open. The fixes below were only reasoned, and none was built.

## How it showed

Three of seven went back to snapshots from before a growth, and served a reader. It later went on in the true log, skipped one payment and got another twice.

## Cause, and what a fix would take

Its cursor has the ended epoch, and a position before the growth. Those snapshots elect a leader in the next term, which the true log may have used too, so the cursor can equal a true one. Refusing every cursor of an ended epoch would make each reader undo all its work at each growth. A fix needs random terms in every unanimous election, and a check of a cursor's term against the log's, also behind a trim.

## Test

`test/known/bugs/reader-that-missed-a-growth-keeps-the-snapshots-records.py` is expected to fail.
