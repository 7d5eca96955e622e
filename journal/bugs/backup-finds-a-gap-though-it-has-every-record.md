# A backup that holds every trimmed record ends with a false gap, if retention does not wait for it (open)

Found by a black-box test by a model that had not written the code.

Back up positions 1 to 10. Set `--max-age` with `--only-backed-up=false`, and let the quiet log expire through 10. Write position 11, and back up again.

Expected: the run copies position 11.

Came: exit code 1, "this backup ends at position 10, and cannot go on without a gap: ... hold records only from position 11". The history must go on in a new folder.

It showed 2 times in 2. In the control the retention waits for the backup, and the run goes on.

Cause: the trimmed file ends in commands that followed the backup's end, such as its own report. `Keeper.Due` in internal/protocol/retention/retention.go stops short of those only for the backup that it waits for, and `copyAll` in internal/operator/backup/backup.go compares entries, not positions. By reading, a second backup, and an archive that is off for a while, meet the same.

Fix: end every trim at its last batch, as `weir trim` does, and keep a file whose later entries are untrimmed.

## Test

`test/known/bugs/backup-finds-a-gap-though-it-has-every-record.py` shows it.
