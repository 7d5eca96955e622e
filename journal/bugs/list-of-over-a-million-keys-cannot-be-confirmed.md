# A list of over a million keys could not be confirmed

It was found by a black-box test by a model that had not written the code.

## How it showed

After a vouch, `weir gateway confirm` refused a list of 1,014,002 gateways, and said to split the file. The first part then passed for the whole list, so the other keys were retired for good.

## Cause

The command shared a limit on rows with `weir gateway import`, whose lists can be split. The log has no such limit.

## Fix

A list has no limit on its rows, and a file has none on its size. Only a pipe still ends at 512 MiB. No error advises a split.

## Test

`TestAListHasNoLimitOnItsRows` failed without the fix, as did the script of this name.
