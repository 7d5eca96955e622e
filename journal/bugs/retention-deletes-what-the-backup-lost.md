# Retention deleted what the backup had lost

It was found by a black-box test by a model that had not written the code.

## How it showed

A backup lost its first file, and said so. Retention then deleted those 102 records from the cluster. The same happened to the rest of a later file, of which the cluster had trimmed a part.

## Cause

The run failed before it reached the cluster, which kept the position of the last good run.

## Fix

Before it changes anything, a run lowers the cluster's figure to what the folder holds: zero if it is broken, unreadable or emptied. It does so too if it fails after meeting damage. Only the backup that retention follows can do this. A folder with no label is known by its path.

## Test

`TestABackupThatFindsALossTakesBackItsReport`, which failed before the fix.

## What was tried

Lowering the figure only to the first loss would need every loss to be found first. Zero is always true, and the next good run raises it again.

## Cost

Retention stops altogether until a run succeeds.
