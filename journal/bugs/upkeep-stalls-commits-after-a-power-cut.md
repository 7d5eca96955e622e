# Upkeep stalled commits after a power cut

Found by [a check](../checks-of-0.7.0-faults.md#the-second-fall-after-a-power-cut) by a model that had not written the code.

## How it showed

On disks of 1.8 MiB/s at a quarter of their capacity, the p99 was 260 ms from 10 s after a power cut.

## Cause

The least that upkeep can read is a whole entry, which took 140 ms when it was cold. Such a read ran on into the next validator's turn. Commits then stalled, which all took for a quiet log, and so they gave up their turns.

## Fix

[A cold read begins only if it can end within its turn](../what-a-power-cut-leaves-cold.md), and turns outlast a stall.

## Test

`TestAColdReadEndsWithinItsTurn` fails without the fix. The script gave a p99 of 60 and 29 ms, and is retired.
