# An ordered request told a retired key which IDs a later key had used

Found by a black-box test by a model that had not written the code, in [the fix for retired keys](retired-key-confirms-later-writes.md).

## How it showed

Behind a write that conflicts, an unused ID got `out_of_order`, and a later key's ID got `retired_key`.

## Cause

A hidden ID was answered at its lookup, and an unused one only when its turn came.

## Fix

After its lookup, a hidden ID goes the way of a new one. The last check before the log drops both for their key, which is never unretired.

## Test

`TestAnOrderTreatsAHiddenIDAsAnUnusedOne`, which fails without the fix.

## Cost

None.
