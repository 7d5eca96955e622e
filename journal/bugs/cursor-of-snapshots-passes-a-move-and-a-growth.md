# A cursor of snapshots passed a move and a growth

A model that had not written the code found it in [the fix that names stretches](../snapshots-from-before-a-growth.md).

## How it showed

Snapshots were taken, the folders were moved, and the cluster grew. The snapshots then went on, and served a reader. Its cursor was taken by the true log, so it skipped one payment and kept one that the log lacks.

## Cause

A stretch that the log does not know was refused only if a growth had ended that very epoch.

## Fix

A growth counts through any epochs that the running cluster began on the way to it. The cost is that a reader of what old copies undid in a move, who returns only after a growth, undoes everything.

## Test

`TestSuchSnapshotsShareNoCursorThoughAVouchCameBeforeTheGrowth` fails without it.
