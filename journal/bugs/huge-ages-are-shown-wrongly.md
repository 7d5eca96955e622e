# Ages over 292 years were shown wrongly

It was found by a black-box test by a model that had not written the code.

## How it showed

A retention of 2^62 seconds, set over HTTP, was shown as `0`.

## Cause

The seconds overflowed a `time.Duration`, there and where a validator decides when to seal IDs.

## Fix

Both now work in seconds.

## Test

`TestAnAgeOfAnySizeIsShownAsItIs`, which failed before the fix.

## What was tried

Nothing else.

## Cost

None.
