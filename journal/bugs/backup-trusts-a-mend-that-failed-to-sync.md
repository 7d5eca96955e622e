# A backup trusted a mend that had failed to sync

It was found by a black-box test by a model that had not written the code.

## How it showed

A mend's sync failed. The next run read the good bytes from the cache and exited with 0, and after a power cut the records were gone.

## Cause

Linux keeps the pages of a failed sync readable, and never writes them. Nothing remembered the failure.

## Fix

The label names the entry before the mend, and until a run has synced it. The next run writes it again. Meanwhile the cluster is told that nothing is backed up. Whole files and runs of IDs are mended by new files, which do not have this fault.

## Test

`TestAMendThatFailedToSyncIsMadeAgain`, which failed before the fix.

## What was tried

Nothing else.

## Cost

One more write of the label for each mended entry.

## Its test today

`TestAMendThatFailsToSyncOrLosesPowerIsMadeAgain` fails the sync, and then cuts the power during the next run.
