# An outbox on an empty folder voided a paid transfer after a restore

Found by a black-box test by a model that had not written the code.

## How it showed

A new replica got the repeat of an aged transfer just after a restore, and voided it before its payer had sent it again.

## Cause

Only a folder that knew the earlier epoch held such voids.

## Fix

Every first contact with a log that has been restored holds them for one turn.

## Test

It has no Go test. The script is `test/known/fixed/new-outbox-voids-a-paid-transfer-after-a-restore.py`.

## Cost

For those 40 s a name that is too old gets 202.
