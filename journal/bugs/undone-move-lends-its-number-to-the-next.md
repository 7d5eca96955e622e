# An undone move lent its number to the next

Found on real processes by a model that had not written the code, before any release had it.

## How it showed

A restore undid a move. A Kafka client was restarted with the new epoch, and kept that move in its user name. It was left running at the next move, to position 5, and its commit was taken. The group went on at 12.

## Cause

A move's number was the index of its entry, and a new epoch gives indexes out again. The script makes the two equal, which in a quiet log can happen by chance.

## Fix

From level 6 on, a dated epoch adds its own number to the index. So a later epoch's moves lie above those that it undid, unless those were more entries than there are microseconds between the two epochs. Moves that a restore keeps also keep their numbers. The random epoch of a vouch during an upgrade adds nothing, since the numbers must rise from there to a dated one.

## Test

`TestAMoveInALaterEpochHasAHigherNumberThanOneThatWasUndone`, and the script of this name.
