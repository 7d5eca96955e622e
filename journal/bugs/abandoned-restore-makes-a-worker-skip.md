# After a restore was given up, a worker never got back the records that it had undone

Found by a black-box test by a model that had not written the code.

## How it showed

A worker undid two records for a restore. The old folders were started again, and it went on past them with no error.

## Cause

Shards stop only when an epoch begins, and going back began none.

## Fix

The marker remembers the last base epoch in which the log took writes on its host. A folder of another one lacks those commits, so it waits for a vouch, which begins an epoch. A restore that never took a write costs nothing.

This is partial. A reboot clears the marker, and a restore on other hosts never touches it. [A later fix](abandoned-restore-goes-unnoticed-after-a-reboot.md) covers the reboot.

## Test

`TestOldFoldersWaitForAVouchAfterARestoreThatTookWrites`.

## What else was weighed or tried

A file beside the configuration would outlast a reboot, but that folder is often read-only, and this was not built. On other hosts nothing can tell: the old folders, their hosts and a worker with no cursor of its own are then exactly as after a plain outage.

## Cost

Going back on the same hosts takes a vouch, even with `trust_own_disk`. If the restored folders made more syncs than the old ones, it takes `weir recover`, as it did before.
