# The status was green while no gateway could write

Found by a black-box test by a model that had not written the code.

## How it showed

After a vouch and before `weir gateway confirm`, every write was refused. The banner was green, and `weir status` said "taking writes" and exited with 0.

## Cause

The page and the command each had their own list of what is wrong. Neither had suspended keys, and the page also lacked forks, the archive and consumers.

## Fix

`Status.FindProblems` is the one list. The validator sends it to the page, and the command calls it, so that it also judges older validators. `WeirKeysSuspended` fires for as long as the keys are suspended.

## Test

`TestTheFirstLineOfTheStatusNamesEveryProblem` and `TestAlertsForSuspendedKeys`. The script is `test/known/fixed/status-page-is-green-while-no-gateway-can-write.py`.

## Cost

`weir status` exits with 3 while the keys are suspended, as its help has always said of a cluster that takes no writes.
