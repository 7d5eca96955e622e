# After a vouch, a backup's file at the trim was not mended

It was found by a black-box test by a model that had not written the code.

## How it showed

A wrong bit in a record that the cluster still held was called beyond mending.

## Cause

A new epoch cuts the last object at its last batch. The mend rebuilt it only so far, and so its hash never matched.

## Fix

The mend adds the commands that follow, up to the object's size. After a restore the log lacks those, so there the damage is still only reported.

## Test

The script, which showed the bug before the fix.

## Cost

None.
