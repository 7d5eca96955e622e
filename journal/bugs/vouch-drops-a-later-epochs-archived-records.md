# A vouch for folders from before a restore gives up the archive's later records unasked (open)

Found by a black-box test by a model that had not written the code.

Rank 3. The code means it, but the help says otherwise. 0.5.0 has no such guard, and was not run.

**Promise.** `weir vouch --help`: "It is refused if the archive holds more than the voters in reach."

**How it shows.** A restored cluster commits and archives positions 101 to 108. The folders from before the restore are started, and the status advises a vouch. That passes with no `--drop-archived`, and its output does not mention the eight records. The archive then follows the new epoch by itself.

**Cause.** `LastCommitted` (internal/operator/archive/committed.go:17 and 48) does not count a restore's epoch. That suits an automatic start, but a vouch uses it too.

**Control.** With `--control` the folders go back within one epoch, and the vouch is refused.

**Also seen.** With three writes before the backup instead of 100, the old folders wait for `weir recover`, where docs/consumers.md says `weir vouch`.

No fix has been tried yet. The script is `test/known/bugs/vouch-drops-a-later-epochs-archived-records.py`.
