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

## Cost

One record and one row for each name that is turned down. Below level 4, which takes no voids, the answer is 202 or 503 until the upgrade. A row that 0.5.0 had given up gets its void only at the next restore.
