# Pruning forgot a void that no backup held

Found by a black-box test by a model that had not written the code.

## How it showed

After a prune and a restore, a late repeat of a cancelled transfer was paid.

## Cause

A cancelled row was pruned by this machine's clock alone, whatever the backup or the epoch.

## Fix

Voids expire with payloads. `Ages.Expired` is the position that expiry has reached in this epoch, and only voids through it are pruned.

## Test

`TestAVoidIsPrunedOnlyOnceNoRestoreCallsForIt`. The script is `test/known/fixed/prune-forgets-a-void-that-no-backup-holds.py`.

## What else was weighed or tried

Asking for the backup's end during a prune would have repeated the rules of expiry.

## Cost

An optional field in the catalog. Voids of an upgraded folder stay for one more `--keep`.
