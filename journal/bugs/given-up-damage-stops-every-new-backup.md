# Damage that was given up stops every new backup (open)

Found by a black-box test by a model that had not written the code.

Follows from e8ac153b, which lets `weir recover` and the status pass over such damage. 0.5.0 was not run; by its code it refuses the recovery.

**Promise.** docs/runbook.md, After a recovery or a restore, step 4: "Back up into a new folder."

**How it shows.** A trimmed record goes bad in a file that v1 still keeps. A recovery is forced from v1, the others rejoin, and the status shows no damage. A new backup then stands at "position 21 of 60" for over 30 s, and in the end fails with "retention keeps overtaking the backup", though no retention is set. A second run stands at the same place. With `--sole` it fails at once with "log entry 26 of term 1 is damaged". A new archive works. With no recovery, a backup fails if `--endpoint` names the validator that gave the entry up.

**Cause.** The pulse reports `transfers.Base()`, which is after the given-up entry, but a fetch's answer still reports `Log.Base()` (internal/protocol/transfer/server.go:71). So a new backup that asks this validator starts before the damage each time. This was read from the code, and not traced.

**Control.** With `--control` nothing goes bad, and the backup works.

## Test

`test/known/bugs/given-up-damage-stops-every-new-backup.py` shows it.
