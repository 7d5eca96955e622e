# A vouch for old copies made two histories of one epoch

Found by a black-box test by a model that had not written the code.

## How it showed

All hosts were rebuilt from old copies, and `weir vouch` was run on each, as for a move. Other records took the lost positions in epoch 1, and a reader's cursor passed over them with no error.

## Cause

An election by every voter proves the disks only if a majority are current. Here that rested on the operator's word alone.

## Fix

A vouched folder remembers that until it is proved. An election in which such folders are a majority begins an epoch of the kind that a growth does. A cursor past its start gets `wrong_epoch`, and writers check all that they hold. The vouch stores its mark before it clears the sign of the move, so an interruption cannot lose it. The mark is an empty file. A first form appended it to the log, and `TestEveryJobSurvivesAPowerLossAtAnyMoment` tore that append.

## What else was weighed

The kind of epoch that a recovery begins would drop the tokens, suspend the keys and stop every shard, at each planned move.

## Cost and limits

A move of a majority costs what [a growth](../../docs/runbook.md#growing) does. A log below level 6 begins no such epoch.

A worker with no cursor of its own is not stopped. If the copies end in entries that had not committed, and were later overridden, a cursor among those few is still accepted.

[A later fix](vouched-copies-pass-for-a-growth.md) ends those limits, with the other kind of epoch.

## Test

`TestVouchedCopiesBeginAnEpochOnlyIfTheyAreAMajority` failed without the fix.
