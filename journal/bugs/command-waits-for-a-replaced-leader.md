# A command waited for a replaced leader

It was found by a black-box test by a model that had not written the code.

## How it showed

A command that a follower had forwarded to a paused leader hung for ten seconds, though a successor led after 0.4 s. With one endpoint it then failed.

## Cause

A forwarded command ended only at its answer or its timeout, which equals the client's.

## Fix

Once there is a new leader and the former one is out of reach, its commands are answered with `leader_lost`. Tickets make the client's repeat safe.

## Test

`TestACommandDoesNotWaitForALeaderThatWasReplaced` and `test/known/fixed/command-waits-for-a-replaced-leader.py`.

## What was tried

Ending them at every change of leader would also end `weir leader move`, whose repeat would move the lead again.

## Cost

None.
