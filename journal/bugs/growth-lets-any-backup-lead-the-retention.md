# After a growth, retention followed whichever backup reported first

The simulation found it, in seed 5 of its restores.

## How it showed

A backup into a scratch folder ran just after a growth. The log then counted as backed up through position 274, while the real backup ended at 263, so a trim could have left a gap in that.

## Cause

Every epoch forgot which backup retention follows, since that may hold undone records. A growth undoes none.

## Fix

A lossless epoch keeps the backup and its position.

## Test

`TestAGrowthsEpochKeepsAllRightsAndCoversThoseListed`.
