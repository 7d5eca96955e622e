# A backup did not mend the loss of files whose range was unknown

It was found by a black-box test by a model that had not written the code.

## How it showed

`weir backup --repair` exited with 1 for good if a backup had lost two files in a row, or if one that 0.3.0 ran last had lost its newest file. 0.3.0 mended both.

## Cause

Since 6bc9b6b a mend writes a file only with the range that it had, and here nothing said what that was.

## Fix

The label lists the last entry of each file that the cluster could still replace, so any run of lost files is written again with its old borders.

An old label names no newest file. But every other file was closed for being full, so if the missing entries come to less than a file, they were in one.

## Test

`TestAnyRunOfLostFilesIsMendedWithTheOldRanges` and `TestABackupOfAnEarlierReleaseMendsItsNewestFile`, which failed before the fix.

## What was tried

A guess at the borders gives an old name to another range, and the next upload then spoils the archive (`mend-spoils-the-archive`). Giving each lost file the whole gap would be safe, but takes the square of the space.

## Cost

About ten bytes of label for each file.

A backup that loses two files in a row before this release has run on it is still refused, since their border is recorded nowhere (`test/known/bugs/old-backup-cannot-mend-two-files.py`). If the two newest are lost and together hold less than one file, as after a move, they are taken for one. That file then holds all that both did, and a bucket that has both fails `weir verify` until the backup has begun its next file.

## What else was weighed for two files

The first could take the whole gap, and the second be left empty. An upload that is cut after the second then replaces good records in the bucket by none, so a refusal would become a loss. A marker under a new name would be safe, but needs a new format, and a log that reads files which overlap. The old border cannot be worked out again, since it depends on when each run ended.

## Its test today

A run now converts an old backup, so the old ranges no longer matter. `TestAnOldBackupThatHasLostAnyRunOfFilesIsMended` removes every run of files, the newest included.
