# A removed admin token fetched records that committed after its removal

Found by a black-box test by a model that had not written the code.

## How it showed

A follower that had applied the removal of a token was killed and restarted. While it replayed its log, the token fetched later records through `/v1/admin/fetch`.

## Cause

The token was judged by the checkpoint, in which it was alive. Entries were served up to the saved commit index, so that peers can mend each other, and backups shared that code.

## Fix

A backup gets only entries that have been applied. After a start, a validator also refuses every read with `catching_up` until its state has reached the commit index that its folder held (`node/recall.go`).

## Test

`TestABackupGetsNoEntryThatTheStateHasNotSeen` failed without the fix. `TestAValidatorThatIsReplayingGivesNoTokenARecord` covers the refusal.

## What else was weighed

Refusing the status too would hide why a validator is not serving, and it holds no records.

## Cost

Reads with `min_position` are refused during the replay, and for as long as damage stops it.
