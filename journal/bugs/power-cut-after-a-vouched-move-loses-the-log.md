# A power cut soon after a move ruined every copy of the log

It was found by a black-box test by a model that had not written the code.

## How it showed

Three folders were moved with `mv`, vouched for and started. Five seconds later the power failed. The moved files were empty, and neither a start nor `weir recover` could use any folder.

## Cause

`mv`, `cp` and `rsync` do not sync. A vouch read the files through the page cache, and a start synced only the newest file of the log.

## Fix

`disk.SyncTree` syncs every file of a folder, and its name. It runs whenever a folder is opened for writing, so it covers a rejoin, a recovery, an outbox and a backup too.

## Test

`TestSyncTreeReachesEveryFileAndName` and `test/known/fixed/power-cut-after-a-vouched-move-loses-the-log.py`. The script cuts the power to real ext4 disks.

## What was tried

Syncing only a folder that seems to have moved would miss a copy over the old files. One `syncfs` would wait for every other program's writes to that disk.

## Cost

One sync for each file at each start, 16 at a time. The first start after a move waits until the copy is on the disk.
