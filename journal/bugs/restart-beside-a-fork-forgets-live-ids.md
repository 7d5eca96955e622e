# A restart beside a fork forgot live IDs

It was found by a black-box test by a model that had not written the code.

## How it showed

A vouch gave up a branch that had been trimmed. Its last holder came back, and the others were restarted. They then answered `too_old` for records that they had never trimmed.

## Cause

A validator looked for forks only while Raft ran. Until then it took any peer's word of a trim, and sealed its IDs for that.

## Fix

The epochs in its state now show a fork in every phase. Until it has read its log, it also takes no peer's word of a trim, unless it needs that for room or for a repair.

## Test

`TestNobodyBelievesTheTrimOfALostBranch` and `test/known/fixed/restart-beside-a-fork-forgets-live-ids.py`.

## What was tried

Believing only peers that name the latest epoch was weighed. One that is still reading its log names none, so validators with full disks could have waited for one another.

## Cost

None.
