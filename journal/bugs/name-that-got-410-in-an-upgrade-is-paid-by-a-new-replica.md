# A name that got 410 in an upgrade was paid by a new replica

Found by a black-box test by a model that had not written the code.

## How it showed

A sale waited at a new replica that was cut off. Its repeat at an upgraded folder got 410 with no void, and the sale was paid twice.

## Cause

Two fixes left the void out: below level 4 at a folder that seemed alone, and at level 4 after a search that had given up. No release had them.

## Fix

The first is undone. The second gives up only on old payments from after the name's time, when no new outbox should have run yet.

## Test

It has no Go test. The script is `test/known/fixed/name-that-got-410-in-an-upgrade-is-paid-by-a-new-replica.py`.

## Cost

sale-from-an-outboxs-upgrade-blocks-its-caller is open again. If old and new outboxes ran together, or the records are trimmed, such a 410 can still lack a void.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
