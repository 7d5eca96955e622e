# After old and new outboxes had run together, a 410 had no void, and the name was paid

It was a lead from reading the code.

## How it showed

A sale waited at a new replica that was cut off, while an outbox of 0.4.0 paid 70 others. After the upgrade its repeat at a later replica got 410 with no void, and the first replica then paid it.

## Cause

Sixty-four old payments after a name's time, or any for a `DELETE`, counted as proof that no new outbox had run yet. That holds only under `--old-outboxes-stopped`.

## Fix

From level 5 on, an outbox without that flag leaves the void out only if it finds the payload (`outbox/oldvoids.go`).

## Test

`TestAReplicaThatRanBesideABusyOldOutboxDoesNotPayWhatAnotherHasTurnedDown`. The script is `test/known/fixed/old-outbox-beside-a-new-one-leaves-a-410-without-its-void.py`.

## What else was weighed or tried

Comparing all of the old payments takes hours at a busy gateway. Below level 5 the rule stays, since outboxes of 0.5.0 are likely there.

## Cost

A name that an old ID paid behind a backlog can get a void, which an outbox of 0.5.0 calls `cancelled`. So those must be upgraded before the validators, as `test/known/fixed/old-backlog-is-paid-after-its-void.py` already demands.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
