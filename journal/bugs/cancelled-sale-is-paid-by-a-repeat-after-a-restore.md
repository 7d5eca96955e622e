# A cancelled sale is paid by a repeat just after a restore

Found by a model that had not written the code.

## How it shows

A sale gets a final `cancelled`, and an earlier backup is restored. A late repeat of its `PUT` reaches a replica that has noticed the restore before the first outbox has, and is paid. A `DELETE` could likewise cancel a paid sale.

## Cause

Only the requests that had come before the restore waited for the other outboxes.

## Fix

[Every request waits for its turn.](../turns-after-a-restore.md) `TestARequestJustAfterARestoreOverturnsNoFinalAnswer` checks both forms.
