# Retention followed a copy whose newest file needed mending

It was found by a black-box test by a model that had not written the code.

## How it showed

A copy of the backup, cut short in its last file, was mounted at the same path. A run mended it, and a trim then passed the end of the original.

## Cause

A copy is known by its newest file's birth time. The run looked at that only after the mend, which had made the file anew.

## Fix

A broken folder that shows the sign gets its own ID before the mend.

## Test

`TestACopyThatIsMendedIsAnotherBackup`, which failed before the fix.

## What was tried

Believing the birth time of any file at which the log breaks off would take a backup that was once moved for a copy, at each bad sector in an old file. So only the last two files count.

## Cost

A backup that was moved, and then loses the only file that it has begun since, needs `--rely` again. A copy with no readable file of records is still not noticed.
