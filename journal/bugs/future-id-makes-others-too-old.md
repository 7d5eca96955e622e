# One ID that was dated in the future made other IDs of its gateway `too_old`

Found by a black-box test by a model that had not written the code.

## How it showed

With `--remember-ids 0`, an ID that was dated 9 s ahead was trimmed. A write that was made after the trim got `too_old`.

## Cause

A tombstone that is made straight from the log added the ten seconds of slack for a commit's date to the horizon's date too.

## Fix

No limit passes the horizon's date. A tombstone that was made ahead with such a limit is made again.

## Test

`TestNoLimitFromTheLogPassesTheHorizonsDate`. The script is `test/known/fixed/future-id-makes-others-too-old.py`.

## What else was weighed or tried

A sealed ID has no date of commit, so one whose date lies between its commit and its trim still raises the limit. That hits only an ID that has waited for longer than `--remember-ids`. [That part is open](sealed-future-id-makes-a-backlog-too-old.md).

## Cost

Such an ID is kept until a later merge.
