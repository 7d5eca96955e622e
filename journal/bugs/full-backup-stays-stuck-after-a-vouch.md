# A backup that filled its disk after a vouch never went on

It was found by a black-box test by a model that had not written the code.

## How it showed

The first run after a vouch filled the disk to its last byte, and reported nothing. Every later `weir backup --prune` failed with "no space left on device", and retention waited at position 0.

## Cause

In a new epoch the manifest was a draft until it had caught up. A draft ignores the room, and can be neither pruned nor reported. [The first fix](prune-cannot-make-room-after-a-vouch.md) only pruned before the draft began.

## Fix

The run replays the log from the backup's end, and goes on in the old epoch as far as the vouch's entry. With the state after that entry, the new epoch's first manifest can be restored at once. A draft that an earlier run left is dropped.

## Test

The script, also with `--always-prune`. Both forms showed the bug before the fix.

## Cost

The entries between the backup's end and a vouch are fetched twice.
