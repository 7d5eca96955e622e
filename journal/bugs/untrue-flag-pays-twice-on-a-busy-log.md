# An untrue `--old-outboxes-stopped` paid twice on a long or busy log

It was a lead from reading the code.

## How it showed

An outbox of 0.4.0 paid a transfer while the new one's search of the log was refused as busy. The repeat came to the new outbox 15 s later, and was paid again. A cancellation that had waited for level 4 could also answer `cancelled` for what an old ID had paid meanwhile.

## Cause

A search that showed nothing within 3 s was forgotten, with its stretch of the log. A void was sent again and again below level 4, so it could commit before the last search.

## Fix

The catalog keeps the stretches that were passed over. A request that comes over 10 s after its transfer's time waits until they have been searched back to that time (`outbox/skipped.go`). Validators skip the records that are older than such a search. No void leaves below level 4.

## Test

`TestALateRepeatWaitsForTheSearchThatABusyLogHasPutOff` and `TestAVoidThatWaitedForLevel4DoesNotCancelWhatAnOldIDHasPaid`. The script is `test/known/fixed/untrue-flag-pays-twice-on-a-busy-log.py`.

## What else was weighed or tried

A repeat that comes within seconds can still be paid twice under an untrue flag, on any log, since the old outbox's payment may not have committed yet. That is why the flag is off by default. Holding every transfer for the search would not end that, and would stop the gateways whose flag is true.

## Cost

On a busy log in an upgrade from 0.4.0, a late request and those behind it wait for a search, and the status says so. The catalog has a new optional field.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
