# `weir retention` deleted without asking after a change of leader

Found by a black-box test by a model that had not written the code.

## How it showed

A deposed leader, just woken, said that a new limit would delete nothing. The command therefore did not ask, and the real leader deleted 4,000 records.

## Cause

The preview came from the memory of whichever validator believed that it led, as [tickets did](fresh-command-rejected-as-late.md).

## Fix

The leader passes a read barrier before it counts. That also covers a new leader that has yet to apply its log.

## Test

`TestADeposedLeaderAnswersNoCommandFromMemory/a_preview`, which failed without the fix.

## What else was weighed

A barrier only at the validator that takes the request says nothing of what the leader has applied.

## Cost

A preview takes one more round trip, and is refused while the leader cannot apply its log.
