# A snapshot held the reserve, so nothing could trim a full disk

It was found by a black-box test by a model that had not written the code.

## How it showed

Another program filled the disk while hard links held the validator's files. Commands and trims hung.

## Cause

Removing a file of the reserve frees nothing while it has another name.

## Fix

The file is emptied before it is removed.

**A snapshot that the file system makes by sharing blocks still holds them.** No call by the validator can free those, and on such a file system it cannot overwrite its own blocks either, so no fix is possible there. The runbook says what to do.

## Test

`TestAHardLinkDoesNotHoldTheReserve`, which failed before the fix. `test/known/bugs/snapshot-holds-the-reserve.py` shows what is left, on Btrfs: in four runs of four, and in none of four without the snapshot.

## What was tried

Nothing else.

## Cost

The snapshot's copy of that file, which holds nothing, becomes empty.
