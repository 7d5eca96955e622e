# A backup that was begun after a trim fails every range by the IDs' time, though it was never pruned (open)

Found by a black-box test by a model that had not written the code.

Trim a log, and then begin a backup, as the runbook asks after every restore. Write on, back up again, and run month-end.md's `weir read --backup DIR --created-since T`, with a time well after the backup's start.

Expected: the same ten records that the cluster gives.

Came: exit code 6, `trimmed`, although the backup holds more than the cluster serves.

It showed in the script, and many times in random histories. In the control the backup is begun before the trim.

Cause: a backup starts at the validator's oldest file, which is usually before the trim point. `timesThrough` in internal/operator/backup/source.go uses the checkpoint's summary only if that ends exactly there. Otherwise it stores `timeindex.Unknown`, which covers every ID's time, for good.

Fix: use the checkpoint's summary whenever it reaches at least so far, since it then covers too much and never too little, and mark only its counts as unknown. Or start a new backup at the trim point.

## Test

`test/known/bugs/new-backup-of-a-trimmed-log-closes-no-month.py` shows it.
