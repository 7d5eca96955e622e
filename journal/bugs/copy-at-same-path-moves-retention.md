# Retention followed a copy of the backup at the same path

It was found by a black-box test by a model that had not written the code.

## How it showed

A copy on another disk, mounted at the same path, let retention advance, and the original could not go on.

## Cause

A backup is known by its path and the ID in its label, and a copy has both.

## Fix

A run that finds by the birth time that the folder is a copy gives it a new ID.

## Test

`TestACopyAtTheSamePathIsAnotherBackup`, which failed before the fix.

## What was tried

A snapshot of the disk keeps birth times, and is not noticed. A run on an older one does lower the cluster's figure to what it holds.

## Cost

A backup that is moved to a new disk at the same path needs `--rely` once, as any other move does.
