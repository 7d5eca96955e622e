# A pause as a rush began gave timeouts

Found by [the checks of stalls](../checks-of-0.7.0-trims-and-stalls.md). No release had it.

## How it showed

Every validator was paused for 450 ms just as the load rose to three times capacity. Up to a second's writes timed out, where they should have been refused.

## Cause

A stall had room for twice its length at full capacity, on top of the room for a burst. The rush filled both, with writes that had already aged in the sockets.

## Fix

A stall's room is now only what the usual load brings meanwhile, and the queue may have the larger of the two rooms, not their sum.

## Test

`TestAStallAsARushBeginsGivesRefusalsAndNoTimeouts` had waits of 1.3 s without the fix, and has 0.8.
