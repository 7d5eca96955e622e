# A backup with every trimmed record found a gap

It was found by a black-box test by a model that had not written the code.

## How it showed

With `--only-backed-up=false`, a quiet log expired through the backup's last position. The next run said that it could not go on.

## Cause

The trim took the commands after that record too, which the backup had yet to copy.

## Fix

A trim at the reported backup's last position ends at that batch, whether or not retention waits for it. A second backup, of which the log knows nothing, can still meet this.

## Test

The script, which showed the bug before the fix.

## Cost

That one file stays on the disks until the next trim.
