# A restored cluster dated its unconfirmed keys as current

It was found by a model that read the code, and had not written it.

## How it showed

A cluster was restored from old data, and went on archiving with its keys suspended. Its archive then printed `Backup of` with the present time. By the manual, a second restore could confirm the keys with no list, and so bring back one that was revoked before the first.

## Cause

The date says when the copy held all of its own epoch. The keys were still those of the old data.

## Fix

An archive or a backup whose keys are suspended is `Undated`, and says why. That is decided as it is read, so it holds for those of 0.5.0 too.

## Test

`TestARestoredClustersArchiveIsUndatedUntilItsKeysAreConfirmed`, which failed before the fix.

## Cost

None.
