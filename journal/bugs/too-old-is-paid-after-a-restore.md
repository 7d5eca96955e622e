# A name that got 410 on the leader's word is paid after a restore, beside its new reference (open)

Found by a black-box test by a model that had not written the code. Outboxes of 0.5.0 have it too. It is a form of too-old-at-one-replica-is-paid-by-the-other.

A transfer waits at an outbox that is cut off. The log forgets later IDs, and the repeat at the other outbox, past `--max-age`, gets 410. The caller brings the backup up to date, gets `not_found`, and pays under a new reference. A backup from before the trim is restored, and the first outbox returns. Both names are paid, and neither outbox lists a problem. The outbox that said 410 ran throughout.

It showed in 3 of 3 runs, and not when the newest backup is restored.

Cause: `turnDown` (outbox/tooold.go) stores no row in `case TooOld`. The limit goes with the epoch, so no void is sent while the other outbox yields.

Fix: store a TooOld row there, or say "in this epoch" in the manual. Mind restore-makes-a-replica-void-a-paid-transfer: what tells them apart is whether a caller got 410.

## Test

`test/known/bugs/too-old-is-paid-after-a-restore.py` shows it.
