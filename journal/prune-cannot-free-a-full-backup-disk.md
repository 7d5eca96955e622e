# A prune cannot free a backup's full disk

It was suspected by a model that had not written the code, and then shown on real processes. **It is open.** Nothing is lost, since retention waits for the backup.

## How it shows

The backup's disk has no room for the new records, and the cluster has trimmed the old ones. Every `weir backup --prune` fails for lack of space.

## Cause

A run prunes last, by the trim point in the state that it has just saved. It saves that state only once its log reaches it.

## What is left to try

No fix was written. A prune that comes first must fetch the trimmed IDs and write the label, so it needs some space too, which the failed run has used up. It would have to drop that run's records first.

## Test

`test/known/bugs/prune-cannot-free-a-full-backup-disk.py` shows the bug.
