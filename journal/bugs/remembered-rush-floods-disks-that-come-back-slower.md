# A remembered rush flooded disks that came back slower

Found by a black-box test by a model that had not written the code. [An earlier fix](flooder-gains-after-an-outage.md) caused it, and no release had it.

## How it showed

Every validator was killed in a rush, and came back on a disk 27 times slower. About 1,600 writes timed out, and light gateways got almost nothing in for 6 s.

## Cause

The figures that outlasted the outage included the capacity, and the new leader took that as proved.

## Fix

Only the fair rate outlasts an outage, with the size and weight of writes. Capacity begins as a guess, as after any start.

## Cost

In the 20 s after an outage a flooder gets up to 6 writes a second, where it got up to 4, against an obedient gateway's 1.4 to 2.

## Tests

`TestAfterAnOutageSharesHoldAndCapacityIsAGuessAgain` covers the rule. The script of this name failed without the fix, on real processes.
