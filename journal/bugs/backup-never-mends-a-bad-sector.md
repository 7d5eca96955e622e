# A backup never mended a bad sector

It was found by a black-box test by a model that had not written the code.

## How it showed

With one unreadable block on btrfs, every run of `weir backup` failed and mended nothing. The cluster was not told, so a trim deleted the only good copy of 300 records.

## Cause

A folder's objects were read with a plain copy, whose bare I/O error passed for an outage. The branch that was meant for bad sectors could never be taken, and only damage took a backup's report back.

## Fix

`disk.Copy` reads objects past the page cache, tells a bad sector from an outage as validators do, and gives zeros for it. Backups and archives both take that for damage. A run that cannot read a listed object for any other reason takes its report back, and notes the place for the next run.

## Test

`TestABackupMendsABadSector` and `TestRetentionDoesNotRelyOnABackupThatCannotBeRead`, which failed before the fix.

## Cost

Every read of a folder's object reaches the drive.
