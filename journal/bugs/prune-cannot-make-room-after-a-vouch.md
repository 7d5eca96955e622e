# After a vouch, `weir backup --prune` could not make room

It was found by a black-box test by a model that had not written the code.

## How it showed

On a tight disk every run failed with "no space left on device".

## Cause

In a new epoch the manifest is a draft until it has caught up, and a draft is never pruned.

## Fix

The run first prunes the old epoch's manifest.

## Test

The script, which showed the bug before the fix.

## Cost

None.
