# An outbox of 0.5.0 calls a transfer `cancelled` that a backlog of 0.4.0 paid after its void

It is what remains of [a bug](void-of-a-410-calls-a-paid-transfer-cancelled.md) that was found by a black-box test by a model that had not written the code.

## How it shows

A transfer waits in a stopped outbox of 0.4.0 while the validators are upgraded. Its repeat at a new replica gets 410, with a void. The old folder is then upgraded with `--old-outboxes-stopped`, and pays it under its old ID. A replica that is still on 0.5.0 answers `cancelled`.

## Cause

Release 0.5.0 takes any void under the derived ID for a cancellation, and that void does not bar the old ID.

## Test

`test/known/fixed/old-backlog-is-paid-after-its-void.py` shows it.

## What was tried

We had a folder that first starts at level 4 or later withhold its old IDs despite the flag, as it does without it. The script's transfer was then never paid, so `cancelled` was true. But the whole backlog of such a folder read `lost`, whether or not it had been repeated, until callers put each transfer again. Three tests failed that demand its payment, among them `TestTheWordThatOldOutboxesHadStoppedEndsEitherWait`. Stranding every accepted transfer is worse than the bug, so the change was not kept. An operator who prefers that can leave the flag out.

## Why it stayed open in 0.6.0

The void is all that keeps an earlier replica from paying after the 410, and a stopped folder cannot be asked what it holds. That folder does not know the name's time, so it cannot see the void. Only validators could correct 0.5.0, by answering `too_old` to its lookup of such a void. But its lookup is the same as that of any program which has cancelled a write, and those are promised the void.

## Fix

An unsent old row never leaves under its old ID, since [the upgrade is offline](../outboxes-send-only-on-an-upgraded-log.md). `TestAnOldBacklogIsNotPaidAfterAnotherOutboxHasTurnedItDown` checks it. The script now also requires that the sale is not paid after its 410.
