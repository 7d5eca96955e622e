# An abandoned salvage hid records that were back

It was found by a black-box test by a model that had not written the code.

## How it showed

A missing object was put back after a salvage that had taken no write. The next restore asked nothing, and gave the salvage's empty records.

## Cause

Any position past a salvage's first loss counted as the new epoch's own record.

## Fix

If the last batch is the very entry that the earlier epoch has there, the restore asks for `--manifest`.

## Test

`TestASalvageHidesItsLossesUntilItHasARecordOfItsOwn`, which failed before the fix, and the script.

## Cost

None.
