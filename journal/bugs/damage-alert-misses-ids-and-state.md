# The alert for damage missed the IDs and the saved state

It was found by a black-box test by a model that had not written the code.

## How it showed

A flipped bit in sealed IDs or in the checkpoint was logged, and `WeirDiskDamage` stayed silent, even when nothing could mend it.

## Cause

The two figures behind the alert counted only entries of the log.

## Fix

The sealed IDs and the saved state now count as one each, while they await repair and when they are repaired.

A second such test showed that this missed derived ID files, and a checkpoint that a start finds damaged. Those count now, as does a run that a start cannot read at all.

## Test

`TestDamagedSealedIDsAreRepairedBeforeAnyoneAsks` now waits for the count, and fails without the fix. `TestDamageThatAStartFindsIsCounted` does the same for the later three.

## What was tried

Nothing else.

## Cost

None.
