# Validators of two releases give outboxes different turns

Found by a model that had not written the code, before the release.

## How it shows

A backup is restored in a rolling upgrade. An outbox at a validator of 0.6.0 notices after 22 s, and would send a found payment 30 s later. An outbox at an upgraded validator sends its void after 45 s, which cancels a sale that was called `committed`.

## Cause

An outbox's own count allowed for another's late start, and a stated turn did not.

## Fix

[Below level 6, a stated turn allows for it too.](../turns-after-a-restore.md) `TestBesideAnOlderReleaseVoidsWaitForAnOutboxThatCountsByItself` checks it.
