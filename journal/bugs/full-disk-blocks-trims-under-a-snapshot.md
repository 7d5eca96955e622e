# A snapshot held the reserve, so nothing could trim a full disk

It was found by a black-box test by a model that had not written the code.

## How it showed

Another program filled the disk while hard links held the validator's files. Commands and trims hung.

## Cause

Removing a file of the reserve frees nothing while it has another name.

## Fix

The file is emptied before it is removed.

A snapshot of Btrfs shares the blocks instead, and no call can free those. That was first taken to have no fix. But Btrfs drops files that have no names from each new snapshot, so there each piece has a twin of half its size, which is kept open and has no name.

## Test

`TestAHardLinkDoesNotHoldTheReserve` and `TestASnapshotHoldsNoneOfTheTwins`. `test/known/fixed/snapshot-holds-the-reserve.py` runs on Btrfs, and showed the bug in four runs of four before the twins.

## Cost

The snapshot's copy of that file, which holds nothing, becomes empty.

On Btrfs, 32 MiB of the margin is held in 16 open files. They end with the process, and a trim frees none of the records that a snapshot holds.
