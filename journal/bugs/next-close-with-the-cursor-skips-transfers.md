# The manual's last step left transfers out of both months

Found by a black-box test by a model that had not written the code.

## How it showed

January's last cursor was given "at the next close", which is February's read. That lacked the February transfers which had committed before January's last, and the late January ones.

## Cause

The sentence meant that the old month is read again, but did not say so.

## Fix

`docs/month-end.md` says to read the same month again with its cursor, and each new month with none.

## Test

No code changed, so the only test is a script that closes two months as the page says. The script is `test/known/fixed/next-close-with-the-cursor-skips-transfers.py`.

## What else was weighed or tried

Binding a cursor to its filter would refuse the mistake, but 0.5.0 could not parse such a cursor.

## Cost

None.
