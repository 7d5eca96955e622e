# After a restore, an outbox missed old payments

Found by a black-box test by a model that had not written the code.

## How it showed

An old outbox paid at positions that a restore had freed, and a new one paid again.

## Cause

The recovery did not lower the position that the search had reached.

## Fix

It does.

## Test

It has no Go test. The script is `test/known/fixed/restore-makes-an-outbox-miss-old-payments.py`.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
