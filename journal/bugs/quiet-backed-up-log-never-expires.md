# The last records of a quiet log with a backup never expired

It was found by a black-box test by a model that had not written the code.

## How it showed

With `--max-age 2s` and all ten records backed up, the log still held them after 40 s.

## Cause

Retention trimmed only at the end of a file, and never one that ended at the backup's last position. Such a file may end in commands that the backup has yet to copy.

## Fix

There the leader trims through the batch that holds the backup's last record, as `weir trim` does.

## Test

`TestAQuietLogExpiresThroughItsBackupsEnd`, which failed before the fix.

## What was tried

Trimming through the file's end would bring back `trim-passes-backups-end`.

## Cost

One lookup off the loop. The file itself stays on the disk, unreadable, until a later trim.
