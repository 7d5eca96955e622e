# The end of an outbox's wait for voids could break its order

Found by the outbox's test of crashes.

## How it showed

`TestEveryAcceptedTransferIsInTheLogOnceThroughCrashes` once found transfers out of order after a restore. No release had this.

## Cause

A pass skips the transfers that wait for voids. When that wait ended, the same pass could take a newer transfer before the next went back for them.

## Fix

A pass that has skipped them takes nothing more.

## Test

`TestAPassThatHasYieldedTakesNothingLater`.

## Cost

None.
