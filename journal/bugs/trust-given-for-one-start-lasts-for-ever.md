# Trust that was given for one start lasted for ever

It was found by a black-box test by a model that had not written the code.

## How it showed

The upgrade from 0.4.0 asked for `trust_own_disk` for one start, and nothing showed that it stayed on. Later, one snapshot erased an acknowledged write.

## Cause

A lasting setting met the need of one start.

## Fix

The upgrade now uses `weir vouch --newest`, which proves only the start that is running, and only below level 4. The lasting setting shows in the status, the log, `weir serve --check`, a metric and an alert.

## Test

`TestAWordThatADiskIsTheNewestEndsWithItsStart` and `test/known/fixed/trust-given-for-one-start-lasts-for-ever.py`, which takes the new step and demands that the write survive.

## What was tried

A setting that counts only for a folder of 0.4.0 would go on trusting every snapshot from before the upgrade. Setting a stopped validator's marker needs its runtime folder, which the systemd unit makes only at the first start.

## Cost

With a bare majority, writes wait from each first start until the command is run.

## Why it needs no test

No program of 0.4.0 [runs beside this one](../serving-beside-one-release.md) any more. The code with this bug is gone, and its tests with it.
