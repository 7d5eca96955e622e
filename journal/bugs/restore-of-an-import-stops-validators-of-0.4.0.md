# A restore of an imported archive stopped validators of 0.4.0

It was found by a black-box test by a model that had not written the code.

## How it showed

A backup of 0.4.0 was imported, and that archive restored. The log was at level 3, yet had an archive, and old validators exited at its first report.

## Cause

The fix of `restore-goes-on-in-another-archive` gave the new epoch an archive at any level.

## Fix

Below level 4 a restore sets none, and says to run `weir archive set`.

## Test

The script, which showed the bug before the fix.

## Cost

None.

## Why it needs no test

No program of 0.4.0 [runs beside this one](../serving-beside-one-release.md) any more. The code with this bug is gone, and its tests with it.
