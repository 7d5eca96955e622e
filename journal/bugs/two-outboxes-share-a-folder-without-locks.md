# Without locks, a second outbox started on a running one's folder

Found by a black-box test by a model that had not written the code.

## How it showed

Two FUSE mounts of one folder, whose locks stay local, stood for two hosts. A second outbox started beside the first, and transfers that had got 202 were never paid.

## Cause

`flock` was the only guard, and reports success when it is merely local.

## Fix

On a network file system an outbox rewrites a file of its own every second. A start that sees another's file change is refused. One that sees it lie still for 5 s deletes it, and its owner looks for it before and after each sync (`outbox/holder.go`).

## Test

`TestAFolderWithoutLocksHasOneHolder`. The script is `test/known/fixed/two-outboxes-share-a-folder-without-locks.py`.

## What else was weighed or tried

Mount options do not show that a FUSE lock is local. Real NFS was not tried. Validators' folders and backups still rely on their locks.

## Cost

Only on such a file system: two opens for each sync, and 5 s at a start after a kill.
