# One zeroed block cost a salvage an object's rows

It was found by a black-box test by a model that had not written the code.

## How it showed

With the first 4 KiB of a backup's file zeroed, a salvage gave up 100 records, of which 99 were whole.

## Cause

An entry can be found and checked only by its row, and all rows lay together at the start.

## Fix

The rows follow again at the end, and the manifest says so. Objects of release 0.5.0 keep their one table.

## Test

`TestASalvageNeedsOnlyOneCopyOfTheRows`, which failed before the fix.

## What was tried

Trying the end of every object would let a payload pose as a row in an old or a cut one.

## Cost

29 bytes for each entry, which release 0.5.0 ignores.
