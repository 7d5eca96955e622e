# One outbox said `too_old` of a transfer that another then paid

Found by a black-box test by a model that had not written the code.

## How it showed

A transfer waited in an outbox that was cut off. Its repeat reached a second one just past `--max-age`, and got 410. The caller gave it a new reference, as the manual said, and both were paid.

## Cause

The outbox turned the log's `not_found` into `too_old`, though `not_found` shows that the ID can still commit. The upgrade's bars gave rows up in the same way.

## Fix

A 410 now waits until a void has taken the ID, or the leader has called that void too old (`outbox/tooold.go`). The outbox keeps the void, and sends it again after a restore. The name still reads `too_old`, since an old ID may have paid it.

## Test

`TestNoOutboxPaysWhatAnotherHasCalledTooOld` and `TestNoOutboxPaysWhatAnotherHasGivenUpInAnUpgrade`. The script is `test/known/fixed/too-old-at-one-replica-is-paid-by-the-other.py`.

## What else was weighed or tried

Sending the transfer because the log lacks it would pay a barred name twice. Calling a voided row `cancelled` hid accepted requests from the list of `too_old` ones, which an older test caught.

Another model's test of the first fix found three faults. It voided every `too_old` row after a restore, which cancelled a transfer that was too old because it had been paid. It answered 503 below level 4, which held up a caller's later transfers. And a new folder took the void for a cancellation before it knew its bar. All three are mended.

## Cost

One record and one row for each name that is turned down. Below level 4, which takes no voids, the name reads `cancelling` until the upgrade. A row that 0.5.0 had given up gets no void, and a replica of 0.5.0 calls a voided name `cancelled`. A 410 on the leader's word holds only in its epoch.
