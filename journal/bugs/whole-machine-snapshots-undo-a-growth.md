# Snapshots from before a growth forked the log if their configurations went back too

It was found by the model that made [the earlier fix](former-members-ignore-the-peers-in-their-files.md).

## How it showed

Three validators grew to seven, with no archive. After a power cut the three started on snapshots of their whole machines, while the other four were down. They acknowledged a second write at one position.

## Cause

The three cannot tell that from a plain power cut, so they must go on. Only a writer can know better, and nothing that it sent changed with the growth.

## Fix

[Such a growth waits for a lossless epoch](../snapshots-from-before-a-growth.md), which `weir validator grow` begins.

## What remains

A writer that has had no answer since that epoch began is still served by the three. The same entry shows that nothing can prevent that.

## Test

`TestSnapshotsFromBeforeAGrowthTakeNoWriteOfTheGrownClustersEpoch` and `test/known/fixed/whole-machine-snapshots-undo-a-growth.py`.

## Cost

One command and one election for such a growth, and every writer must accept the epoch.
