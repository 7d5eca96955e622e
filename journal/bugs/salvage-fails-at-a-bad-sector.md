# One bad sector failed a whole salvage

It was found by a black-box test by a model that had not written the code.

## How it showed

With one unreadable block on btrfs, `weir restore --salvage` restored none of 600 records.

## Cause

The read error passed for an outage, and the read stopped at the bad block.

## Fix

`disk.Copy` goes on block by block, with zeros for those that cannot be read. The entries' checksums then find the intact ones. The same case now loses two records.

## Test

`TestASalvageGoesAroundABadSector`, which failed before the fix.

## Cost

Each bad block is read three times.
