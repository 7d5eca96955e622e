# A restarted member believed a removed validator

Found by a black-box test by a model that had not written the code.

## How it showed

A removed validator forced a recovery on its own folder, and was started. A member that had applied the removal, and was restarted before its next checkpoint, exited on hearing of the later epoch.

## Cause

While it replayed its log, the member judged its peers by the checkpoint, which still listed the removed one.

## Fix

After a start, a validator hears no peer until its state has reached the commit index that its folder held (`node/recall.go`). It does hear them if the replay cannot go on alone: with damage, no checkpoint, or a full disk.

Two other forms concern a member that has never known of the removal: one that was down during it, and one with an empty folder. Through the second, the whole cluster stopped. That ended when [an epoch that works stopped yielding to one that does not](restore-beside-a-live-cluster.md).

A member that was down still exited if it heard the removed validator first. It now listens for 3 s, with no Raft, for a peer of its own epoch that works or knows of the removal (`node/standing.go`). `TestAStartingMemberHearsItsOwnEpochBeforeItYields` failed without that. An old folder therefore exits up to 3 s later after a recovery.

## What is left

An empty validator that can reach only the removed one joins its log, and exits once it hears the others. Until then it has heard just what it would after a proper recovery from that folder, with the others gone for good, and there it must join. The same holds for a member that missed the removal, and reaches nobody else for 3 s.

A wait was tried. An empty validator copied no recovered log until it had heard all its peers or 3 s had passed, and none while a lower epoch took writes. On real processes that passed the script twice, with its hang of 1.5 s, and failed twice as before with a hang of 5 s. Any finite wait fails so, and an endless one stops every recovery that has lost a host. It would also hold up each such recovery, so it was not kept.

## Test

`TestAValidatorIsNotMovedByAPeerWhoseRemovalItHasYetToReplay`, which failed without the fix.

## What else was weighed

Hearing nobody until the replay ends, with no exception, would keep damaged validators from mending each other.

## Cost

During a replay the validator lists its peers as silent, and serves them no fetch.
