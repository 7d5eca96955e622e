# A removed admin token fetched records that committed after its removal

Found by a black-box test by a model that had not written the code.

## How it showed

A follower that had applied the removal of a token was killed and restarted. While it replayed its log, the token fetched later records through `/v1/admin/fetch`.

## Cause

The token was judged by the checkpoint, in which it was alive. Entries were served up to the saved commit index, so that peers can mend each other, and backups shared that code.

## Fix

A backup gets only entries that have been applied. After a start, a validator also holds every read, for up to 3 s, until its state has reached the commit index that its folder held (`node/recall.go`).

## Test

`TestABackupGetsNoEntryThatTheStateHasNotSeen` failed without the fix. `TestAReadWaitsForTheReplayAndIsNotRefusedForIt` covers the wait.

## What else was weighed

The first version refused reads until the replay had ended. The black box then found a validator, stopped by damage, that refused a `min_position` which it had reached. That broke a promise, so reads now wait, and are served if the replay is stuck.

## Cost

Reads wait during the replay. If it is stuck or takes over 3 s, a removed token can read records from before its removal, as at a validator that is cut off.
