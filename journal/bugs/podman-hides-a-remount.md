# Under Podman, a sole voter missed a new mount

It was found by a model that had not written the code.

## How it showed

With `/sys/dev/block` covered, a snapshot that was mounted anew on a former host passed for current, and one position was acknowledged twice.

## Cause

The check fell back to a folder in sysfs that lasts as long as the device. Where it could not see, it said "unchanged".

## Fix

[A lease](../a-lease-for-sole-voters.md) takes the check's place. It needs nothing from the file system, and counts as lapsed if its clock cannot be read.

## Test

`TestALeaseHoldsOnlyWhileTheClockShowsThatItDoes` and `test/known/fixed/podman-hides-a-remount.py`.
