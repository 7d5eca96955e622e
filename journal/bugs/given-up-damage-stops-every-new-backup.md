# Damage that was given up stopped every new backup

It was found by a black-box test by a model that had not written the code.

## How it showed

A trimmed record went bad in a file that a validator still kept, and no peer could mend it. The status showed no damage, but a new backup failed with "retention keeps overtaking the backup", or on a sole voter with "log entry 26 of term 1 is damaged".

## Cause

Peers were told that the log starts after the entry that was given up. A backup was still told of the file's start.

## Fix

Both are told the same.

## Test

`TestDamageBehindATrimIsGivenUpIfNoPeerCanMendIt`, which failed before the fix, and `test/known/fixed/given-up-damage-stops-every-new-backup.py`, also with `--sole`.

## Cost

None.
