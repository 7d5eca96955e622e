# A long trim relied on an old reading of the archive

It was found by a black-box test by a model that had not written the code.

## How it showed

A bucket lost an object just after it was read for a trim. The trim passed 30 s later, and deleted the last copy.

## Cause

One trim followed the whole reading, however long that took.

## Fix

`weir trim` trims each part as soon as it has been read, as retention does. The same loss was then 7 s old, and no rule can close those last seconds. We first had the validator make the steps, which failed, since a command needs its caller's ticket. So a program that sends the command itself still trims in one step.

## Test

The script, which showed the bug before the fix.

## Cost

A trim that is interrupted has deleted some of its records, and its last answer counts only the last step's.
