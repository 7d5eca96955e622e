# A static Kafka member that restarted in a cooperative hand-over left partitions with nobody

Found by a black-box test by a model that had not written the code.

## How it showed

A member was killed as it gave a partition up. It came back, and nobody read that partition.

## Cause

The fix for static members gave it its old place, so the hand-over's second rebalance never began.

## Fix

It takes its old place only if the assignments cover every partition.

## Test

The script of this name.

## What else was weighed or tried

Nothing else.

## Cost

None.
