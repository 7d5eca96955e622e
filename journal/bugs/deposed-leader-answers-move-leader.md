# A deposed leader said that it leads

Found by a black-box test by a model that had not written the code.

## How it showed

A paused leader was sent `move_leader` with its own name. It woke and answered 200, "v1 leads", while v2 led.

## Cause

Moves were answered from memory, as [tickets were](fresh-command-rejected-as-late.md).

## Fix

A move waits until a majority has followed the leader since the request came.

## Test

`TestADeposedLeaderAnswersNoCommandFromMemory/a_move`, which failed without the fix.

## What else was weighed

A full read barrier would keep an operator from moving a leader whose disk hangs.

## Cost

One more round trip for each move.
