# A void whose answer was lost was never stored

Found by a black-box test by a model that had not written the code.

## How it showed

An outbox turned an old name down with a void, and the answer was lost. The repeat found the void in the log, and the caller paid under a new reference. After a restore the void was not sent again, and another outbox paid the first name too.

## Cause

`turnDown` sent the void itself, and stored a row only after the answer.

## Fix

It stores the row first, and the sender sends the void like any other.

## Test

`TestAVoidWhoseAnswerIsLostIsSentAgainAfterARestore`. The script is `test/known/fixed/void-whose-answer-is-lost-is-never-kept.py`.

## Cost

One more sync for each such name.
