# An outbox believed `--old-outboxes-stopped` against the log

Found by a black-box test by a model that had not written the code.

## How it showed

A rolling deployment started a new outbox with that flag while one of 0.4.0 went on paying. A repeat at the new one, 40 s later, was paid again.

## Cause

With the flag, the outbox never asked the log about old IDs.

## Fix

Below level 4, and once more at it, the outbox looks before each batch for old IDs that were given since its first start (`outbox/screen.go`). It bars the names up to the last, and gives up rows with their payloads. Two from one folder since the process began end its trust in the flag: new transfers wait for level 4 or a restart, and the status says why.

## Test

`TestAnOldOutboxThatStillPaysIsBelievedBeforeTheOperator` and `TestWhatAnOldOutboxPaidUnseenUntilTheUpgradeIsNotPaidAgain`. The script is `test/known/fixed/old-outboxes-stopped-is-believed-against-the-log.py`.

## What else was weighed or tried

Nothing can stop an old outbox from paying again what a new one paid before the log showed it. That is why the flag is off by default.

## Cost

Below level 4, a check-in and a search for each batch.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
