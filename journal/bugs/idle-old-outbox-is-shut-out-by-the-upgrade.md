# The level rose beside an idle outbox of 0.4.0

Found by a black-box test by a model that had not written the code.

## How it showed

An old outbox had no transfer in the minute after the validators' upgrade, so the level rose. It then answered 202 and paid nothing, and the status showed nothing waiting.

## Cause

Only its writes held the level. Its check-ins are lookups of a special ID, which validators refused unread.

## Fix

A validator checks such a lookup's signature, counts its report, and lets it hold the level. The answer is still `upgrade_needed`. The refusal of an old outbox's writes no longer claims that an upgrade alone will send them.

## Test

`TestAnIdleOutboxOfRelease040HoldsTheLevel`.

## Cost

A newer outbox uses that form for a validator of 0.4.0. If a proxy passes it to an upgraded one, the level waits a day for nothing, or until `weir upgrade finish`. The status names the gateway.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
