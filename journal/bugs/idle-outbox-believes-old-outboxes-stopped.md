# An outbox that was idle until level 4 never checked `--old-outboxes-stopped`

Found by a black-box test by a model that had not written the code.

## How it showed

A standby got its first request at level 4, and paid again what an old outbox had paid, or called it cancelled.

## Cause

Only a batch below level 4 called for the last search, and voids were not screened.

## Fix

The first check of the log calls for it, and voids that are taken at level 4 wait for it too.

## Test

It has no Go test. The script is `test/known/fixed/idle-outbox-believes-old-outboxes-stopped.py`.

## Cost

A void that was already being tried below level 4 is not screened.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
