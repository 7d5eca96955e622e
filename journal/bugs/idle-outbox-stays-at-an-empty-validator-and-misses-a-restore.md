# An idle outbox stayed at an empty validator, and never noticed a restore

Found by a black-box test by a model that had not written the code. Release 0.5.0 has it too.

## How it showed

One validator ran with an empty folder, and could not join the restored cluster. An idle outbox stayed in the old epoch and listed no problem. Its payment was not sent again, and a transfer that it had cancelled was paid by a replica.

## Cause

While the others were down, the client moved to the only validator that answered. `Info` succeeds there with no log, so the client never left it, and the outbox asked nothing else.

## Fix

An outbox that has known an epoch checks in whenever it gets such an answer (`outbox/watch.go`). An empty validator refuses that, so the client moves on. If none takes it, the status lists a problem.

## Test

`TestAnIdleOutboxLeavesAnEmptyValidatorAndNoticesARestore`. The script is `test/known/fixed/idle-outbox-stays-at-an-empty-validator-and-misses-a-restore.py`.

## Cost

None.
