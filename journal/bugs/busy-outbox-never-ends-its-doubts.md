# After a salvage, a busy outbox never finished looking up its old transfers

Found by a model that had not written the code, by reading it.

## How it showed

For as long as new transfers kept committing, the outbox listed a problem, and reported a transfer that might be missing.

## Cause

The sweep went on to any row past the restore's position, and so chased the new commits.

## Fix

It ends at the last row that the outbox had when it began (`outbox/doubt.go`).

## Test

`TestABusyOutboxGetsThroughItsDoubts`.

## Cost

None.
