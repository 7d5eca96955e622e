# A payment that was put at two outboxes passed its earlier ones after a restore

## How it showed

One outbox paid 3,000 charges and a refund, whose `PUT` was repeated at another. After a restore the refund came first, though both ran throughout. After a growth, a payment that the other had only looked up did the same.

## Cause

Each outbox sent a duplicate again as its own, at once. After a growth they took no turns.

## Fix

[Such a payment waits for the others' earlier ones.](../claimed-payments-wait.md)

## Test

`TestARepeatAtAnotherOutboxDoesNotUpsetTheOrderAfterARestore` and `TestAnotherOutboxDoesNotUpsetTheOrderOfWhatSnapshotsAnswered`.
