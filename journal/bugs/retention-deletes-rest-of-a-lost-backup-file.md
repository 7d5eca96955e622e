# Retention deleted the rest of a file that the backup had lost

It was found by a black-box test by a model that had not written the code.

## How it showed

A backup lost a middle file, of which the cluster had trimmed a part. The run failed, and retention then deleted the other 72 records.

## Cause

The run gave up without lowering the position that the cluster had from it.

## Fix

[The same as for a lost first file](retention-deletes-what-the-backup-lost.md).

## Test

`TestABackupThatFindsALossTakesBackItsReport` has this case.

## What was tried

Nothing else.

## Cost

As there.
