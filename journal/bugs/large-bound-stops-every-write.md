# A large bound stopped every write

A model that had not written the code found it, on 0.6.0.

## How it showed

`weir bound` took 1 GiB in silence, on disks with 936 MiB free. Every write then got `no_space`.

## Cause

A validator keeps room for the whole bound, and nothing compared a new bound with the free space.

## Fix

`weir bound` asks the validators in reach, and refuses a raise that would make any of their disks count as full. A lower bound is always taken, since that is the cure. Applying the command cannot judge this, because it must give the same result on every disk. Keeping less room would let a full backlog fill the disk.

The first fix left out `weir found --max-backlog-bytes`, as another such model showed. That now asks the empty validators before it founds anything. The admin API does not ask. Lowering the bound cures what it causes.

## Test

`TestABoundIsRaisedOnlyWhereEveryDiskHasRoom` and `TestNoLogIsFoundedWithABoundThatADiskHasNoRoomFor`.

## Cost

One round of statuses for each change of the bound's bytes.
