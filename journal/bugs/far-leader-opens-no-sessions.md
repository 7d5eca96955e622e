# With a far leader, the main site refused every write

Found by a black-box test by a model that had not written the code.

## How it showed

Two validators shared a site, and the third was 260 ms away. While it led, the two answered `no_leader`. At 440 ms, a far follower of a near leader never got a write in either.

## Cause

The same as in [the other find with a far leader](far-leader-no-sessions.md). The leader also closed a far session as silent before its first message could arrive.

## Fix

Both ends of a session allow for the round trip between them.

## Test

`TestEveryValidatorTakesWritesUnderAFarLeader` and `TestAFarFollowerTakesWrites`, in the simulation. Both failed without the fix.

## What else was weighed

Preferring a near successor is no cure by itself, since an election or an operator can still choose the far one.

## Cost

A silent session holds its part of the bound for one round trip longer.
