# The example callers gave up on a transfer that was then paid

A model that had not written the code found it, on release 0.6.0.

## How it showed

A caller had got 202, and was repeating its `PUT`. The outbox was restarted with a new token. The caller got 401, and exited with an error, and the transfer was paid.

## Cause

The manual called every 4xx final. A 401 speaks only of the request that gets it.

## Fix

The manual's rule excepts 401. Both examples read the token for each try, and end at a 401 only if it answers their first. Answering 503 instead would have spared old callers a change, but a caller with a mistyped token would then repeat for ever with no sign.

## Test

`TestOtherLanguagesOutlastANewToken` failed for both languages without it.
