# Uploads waited for a sync of every archived file

It was found by a black-box test by a model that had not written the code.

## How it showed

After a restore from a folder of 300,000 files, nothing was uploaded for up to 44 s.

## Cause

[The fix for moved folders](power-cut-after-a-moved-backup-loses-trimmed-records.md) opened each file in a new epoch's first round.

## Fix

On Linux, a folder of over 2,047 files gets one sync of its file system.

## Test

Only the script of this name in `test/known/fixed`, since it takes a real file system with that many files.

## Cost

That sync also waits for other programs' data there.
