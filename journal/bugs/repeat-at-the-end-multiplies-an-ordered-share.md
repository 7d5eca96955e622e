# A repeat at the end of an ordered request multiplied a share

Found by a black-box test by a model that had not written the code.

## How it showed

A gateway that ended each ordered request with an old write got 6.8 shares in a rush.

## Cause

[An earlier fix](replays-use-up-a-gateways-share.md) judged such a request by its last write, so its new writes were admitted on the nearly unused account for repeats.

## Fix

The account for repeats is gone. A first mend counted an ordered request as a repeat only if none of its writes was surely new.

## Test

The script is `test/known/fixed/repeat-at-the-end-multiplies-an-ordered-share.py`.

## Cost

None.
