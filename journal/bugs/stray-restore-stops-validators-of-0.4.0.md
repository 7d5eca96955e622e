# A stray restore stopped a live majority of 0.4.0 at its next restart

It was found by a black-box test by a model that had not written the code.

## How it showed

Two validators of 0.4.0 took writes beside a third that this release had restored. When one restarted, the other exited, and advised emptying its folder.

## Cause

Release 0.4.0 exits if it meets a higher epoch while it has no leader.

## Fix

Below level 4, a restored validator that takes no writes sends no pulse until the peer has shown that it is empty, in the same epoch, or of a later release.

## Test

`test/known/fixed/stray-restore-stops-validators-of-0.4.0.py`.

## Cost

An old folder under 0.4.0 learns of a restore only once that takes writes.

## Why it needs no test

No program of 0.4.0 [runs beside this one](../serving-beside-one-release.md) any more. The code with this bug is gone, and its tests with it. `test/known/fixed/stray-restore-stops-validators-of-0.6.0.py` plays the same story with the release that does.
