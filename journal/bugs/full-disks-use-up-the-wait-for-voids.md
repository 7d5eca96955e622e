# Full disks use up the wait for voids, and cancelled transfers are paid (open)

Found by a black-box test by a model that had not written the code.

Just after a restore the disks are full for longer than both turns. Voids and waiting transfers then race.

Cause: `awaitTurn` (outbox/yield.go) counts time in which check-ins succeed, and they do while nothing can commit. A check-in's answer could say whether the log takes writes. That has not been tried.

## Test

`test/known/bugs/full-disks-use-up-the-wait-for-voids.py` shows it.
