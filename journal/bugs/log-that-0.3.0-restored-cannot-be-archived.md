# A log that 0.3.0 restored could not be archived

It was found by a black-box test by a model that had not written the code.

## How it showed

After a restore of a pruned backup with `--all-history`, the archive stayed `unavailable`, and held every trim.

## Cause

Such a log starts past its trim point, and the archive began at the trim point.

## Fix

It begins at the log's start, once a majority is known to hold nothing earlier.

## Test

The script, which showed the bug before the fix.

## Cost

None.
