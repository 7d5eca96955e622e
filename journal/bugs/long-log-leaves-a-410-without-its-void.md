# On a long log, a 410 from an upgrade had no void, and the sale was paid twice

Found by a black-box test by a model that had not written the code.

## How it showed

A sale waited at a replica that was cut off. On a log of over a million records, its repeat at another got 410 after 3 s, with no void. The caller used a new reference, and the first replica then paid the first.

## Cause

A search for an old payment began at the first position, and one that ran out of time counted as a find.

## Fix

Validators skip the records that are older than the name. A search that runs out of time decides nothing: the name stays `cancelling`, holds nothing else up, and is searched for again (`outbox/oldvoids.go`). From level 5 on, the void is sent once four ever longer searches have shown no payment, and trimmed records no longer prevent it.

## Test

`TestABusyLogLeavesNoNameTooOldWithoutItsVoid` and `TestASearchThatNeverEndsHoldsUpOnlyItsOwnNameAndOnlyUntilLevel5`. The script is `test/known/fixed/long-log-leaves-a-410-without-its-void.py`.

## What else was weighed or tried

A void for every such name would make outboxes of 0.5.0 call paid transfers `cancelled`. So there is still none if the search finds the payload.

## Cost

With validators of 0.5.0 and a long log, such a name has no final answer until their upgrade.

The form with an upgraded folder and a replica that is added at level 4 is `test/known/fixed/long-log-leaves-a-new-replicas-410-without-its-void.py`.

## Why it needs no test

An outbox [no longer runs beside one of 0.4.0](../outboxes-send-only-on-an-upgraded-log.md), and searches for no old ID. The tests above went with that code.
