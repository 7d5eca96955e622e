# `--drop-from-damage` refused the only survivor

It was found by a black-box test by a model that had not written the code.

## How it showed

In a log that has a retention and remembers IDs, the recovery refused, because IDs from after the damage were sealed.

## Cause

IDs are sealed soon after their commit, and the recovery could only remove derived runs.

## Fix

It now writes the part of the sealed run that stays, and removes the later runs, last first. It still refuses if a tombstone reaches past the damage, which is then in a trimmed record, or if the trim point does (`recover-undoes-trimmed-records`).

## Test

`TestARecoveryDropsNothingUnasked`, which failed before the fix.

## What was tried

Removing whole runs is not enough, since one may also hold the only IDs of trimmed records.

## Cost

None.
