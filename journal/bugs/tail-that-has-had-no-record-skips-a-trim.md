# A tail that had had no record skipped a trim

Found by a black-box test by a model that had not written the code.

## How it showed

Tails from the oldest record began on an empty log, and were cut off while 60 records committed and 50 were trimmed. They went on at 51 with no error.

## Cause

Position 0 means the oldest record held, and a tail asked for it anew until its first record came.

## Fix

In both clients, such a tail first reads one record, and keeps that position. If an epoch undoes the position before any record has come, it starts afresh.

## Test

The conformance case "a tail from the oldest record skips no later trim". The script is `test/known/fixed/tail-that-has-had-no-record-skips-a-trim.py`.

## What else was weighed or tried

Over HTTP a keep-alive has no cursor, and older validators would send none.

## Cost

One read for each such tail. With no archive, a trim just after its start now ends it with `trimmed`.
