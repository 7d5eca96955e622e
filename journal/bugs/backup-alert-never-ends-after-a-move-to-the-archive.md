# `WeirBackupStopped` never ended after a move to the archive

It was found by a black-box test by a model that had not written the code.

## How it showed

The alert still fired thirty days after the manual's steps.

## Cause

The last backup's position stays for the whole epoch.

## Fix

The alert is quiet while the log has an archive, and retention waits for no backup.

## Test

The script, which showed the bug before the fix.

## Cost

Such a log's backups can stop with no alert.
