# A time that a database had rounded was paid again

Found by a black-box test by a model that had not written the code.

## How it showed

A sale was put with the time `.123999600`, and repeated at another outbox with `.124000`. Both were paid.

## Cause

The ID cuts a time to milliseconds, while databases round it.

## Fix

A `PUT` with a finer time is `malformed`, unless the outbox or the log holds that name, or the reference has its own time. So the mistake fails at a caller's first request.

## Test

`TestOnlyANewNameIsRefusedForATimeFinerThanAMillisecond`. The script is `test/known/fixed/time-rounded-by-a-database-pays-twice.py`.

## What else was weighed or tried

Refusing in `api.Created` would break a published vector, and answer 400 to repeats of paid transfers. So `DeriveID` still cuts, in both clients. The first fix also refused a `DELETE`, and repeats of what a replica had taken under 0.5.0. So names from before the folder's upgrade are now taken, by the catalog's `fine_until`.

## Cost

Callers that send finer times must cut them. During an outage such a request gets 503, since only the log can tell whether its name is new.
