# Retention followed a copy that was broken in two places

It was found by a black-box test by a model that had not written the code.

## How it showed

An unfinished copy, which lacked an early file and half of its newest, was put at the backup's path. A run mended it, and a trim then passed the end of the original.

## Cause

A copy was known by the birth time of the file at which its log broke off, and only if that was one of the last two. The mend then made the newest file anew.

## Fix

A broken backup is judged by the newest file whose header can be read, wherever the log breaks off. If there is none, it counts as a copy.

## Test

`TestACopyThatIsBrokenInTwoPlacesIsAnotherBackup`, which failed before the fix.

## What was tried

Nothing else.

## Cost

A backup that loses every file of records that it had begun in its present place needs `--rely` again. Retention waits until then.
