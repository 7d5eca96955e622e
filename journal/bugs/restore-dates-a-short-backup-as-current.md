# A restore dated a short backup as current

It was found by a black-box test by a model that had not written the code.

## How it showed

A run that ran out of room dated its backup after a revocation that it lacked, so `--confirm-keys` revived the key.

## Cause

Every manifest was dated as it was stored.

## Fix

A backup is dated by the moment at which the last run that caught up asked for the log's end, [as an archive is](restore-calls-a-lagging-archive-current.md). For one of release 0.5.0, the label gives the date.

## Test

`TestARunThatStopsShortDoesNotDateItsBackup`, which failed before the fix.

## Cost

None.
