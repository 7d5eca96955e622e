# Once a merge of ID files had found no room, expired IDs were never freed

It was found by a black-box test by a model that had not written the code.

## How it showed

With disks too full to merge the sealed IDs, `--remember-ids 5s` freed nothing, and the cluster stayed stopped.

## Cause

One flag held back both merging and forgetting until the next new run, and a stopped cluster makes none.

## Fix

A merge that lacks room holds back only merges.

## Test

`TestAMergeWithNoRoomKeepsNoExpiredID`, which failed before the fix, and the script.

## Cost

None.
