# An outbox that had never reached the cluster does not let voids go first after a restore (open)

Found by a black-box test by a model that had not written the code. It is a form of cancelled-transfer-is-paid-after-a-restore, which 0.5.0 has.

A new outbox starts while cut off, and takes a transfer. That is cancelled at the other outbox, with 200. An earlier backup is restored, with both running and in reach. The transfer is paid at once. It showed in 3 of 3 runs, and not in the control, where the new outbox had reached the cluster once.

Cause: `followEpoch` (outbox/epoch.go) stores the epoch with no `yieldToVoids` when `held.LogID` is unset.

Fix: yield there too if the log's epoch began after the oldest waiting row was accepted, or name this case in the manual.

## Test

`test/known/bugs/new-outbox-overtakes-a-void-after-a-restore.py` shows it.
