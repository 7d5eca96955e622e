# A restore by another path ignored the live archive

It was found by a black-box test by a model that had not written the code.

## How it showed

A standby site had the archive's volume at another path. A restore with `--gone` passed while the old cluster uploaded, and both then acknowledged writes.

## Cause

The fix of `restore-of-a-copy-ignores-the-live-archive` watched only the saved location, which that host could not read.

## Fix

The saved and the given location are watched at once.

## Test

The script, which showed the bug before the fix.

## Cost

None.
