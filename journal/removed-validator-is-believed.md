# A restarted member believed a removed validator

Found by a black-box test by a model that had not written the code.

## How it showed

A removed validator forced a recovery on its own folder, and was started. A member that had applied the removal, and was restarted before its next checkpoint, exited on hearing of the later epoch.

## Cause

While it replayed its log, the member judged its peers by the checkpoint, which still listed the removed one.

## Fix

After a start, a validator hears no peer until its state has reached the commit index that its folder held (`node/recall.go`). It does hear them if the replay cannot go on alone: with damage, no checkpoint, or a full disk.

Two other forms are still open: a member that was down during the removal, and one with an empty folder. Neither has ever known of the removal.

## Test

`TestAValidatorIsNotMovedByAPeerWhoseRemovalItHasYetToReplay`, which failed without the fix.

## What else was weighed

Hearing nobody until the replay ends, with no exception, would keep damaged validators from mending each other.

## Cost

During a replay the validator lists its peers as silent, and serves them no fetch.
