# Suspended keys used up the outboxes' turns

It was found by a check of recorded answers, by a model that had not written the code. No release had it.

## How it showed

After a forced recovery, one outbox sent a payment that it had only found 1.3 s after the keys were confirmed, though a turn lasted 2 s. A script then left the keys suspended for longer than all the turns. Once they were confirmed, a second outbox at once paid a cancelled transfer and cancelled a paid one.

## Cause

Validators count the [turns](../turns-after-a-restore.md) in time for which the log takes writes. They asked only flow control, which goes on giving credit while the keys are suspended. Every new epoch but a growth's suspends them by default, and the tests of turns confirmed them with the restore.

## Fix

Time with suspended keys does not count.

## Test

`TestSuspendedKeysDoNotUseUpTheOutboxesTurns` failed without the fix, as did the script of this name.
