# `weir verify` passed a validator's damaged footers

It was found by a black-box test by a model that had not written the code.

## How it showed

A flipped bit in a log file's header or footer gave "all is in order".

## Cause

Only a backup's files were checked outside their entries.

## Fix

A validator's are too. The `times-*` files and `ids-derived-tops`, which a validator makes again, are still not checked.

## Test

The script, which showed the bug before the fix.

## Cost

None.
