# A silent validator hid that a rotation had taken effect

It was found by a black-box test by a model that had not written the code.

## How it showed

With the bucket away and one validator paused, `weir gateway rotate --key` left both keys unusable.

## Cause

Only the last attempt's answer was looked at.

## Fix

Every command remembers an answer that it has taken effect.

## Test

`TestALaterFailureDoesNotHideThatACommandTookEffect`, which failed before the fix.

## Cost

None.
