# A trim passed the backup's last entry

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir trim` through a position inside the first batch after the backup's end was accepted, and the backup could never go on.

## Cause

The trim was rounded down to the entry before that batch, which was the backup's own report. The state compares only positions.

## Fix

A trim is rounded down to the entry that holds its last record. The state is unchanged, so old logs replay as before.

## Test

`TestATrimJustPastTheBackupLeavesItsNextEntry`, which failed before the fix.

## What was tried

Nothing else.

## Cost

None.
