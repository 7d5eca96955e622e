# A static Kafka member's restart began a rebalance

Found by a black-box test by a model that had not written the code.

## How it showed

Two of three static members stopped, and one returned. The third got no record while the group waited for the other.

## Cause

A join under a known instance dropped the old member and added a new one.

## Fix

In a stable group the newcomer takes the old member's place, assignment and generation, and the old one is fenced.

## Test

`TestAStaticMemberRestartsWithNoRebalance`.

## What else was weighed or tried

Nothing else.

## Cost

None.
