# An absent bucket kept restored keys suspended

It was found by a black-box test by a model that had not written the code.

## How it showed

With the archive away, each `weir gateway confirm FILE` retired one key and failed, so no write was taken.

## Cause

A revocation answers `timed_out` until the archive holds it, and the command stopped at that answer.

## Fix

It goes on past commands that have taken effect, confirms the keys, and only then waits for the archive.

## Test

`TestKeysAreConfirmedWhileTheArchiveIsAway`, which failed before the fix.

## What was tried

Not waiting at all would end the promise that a revocation succeeds only once it is archived.

## Cost

With the archive away, eight revocations take three seconds.
