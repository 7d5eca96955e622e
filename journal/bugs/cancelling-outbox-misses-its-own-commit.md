# A cancelling outbox misses its own payment's commit

Found by a model that had not written the code.

## How it shows

In a rush, 23 of 600 payments committed about 0.3 s after their `DELETE`, and the outbox learned so up to 81 s later.

## Cause

A cancellation ended the ordered call, with the requests that were under way. Only the void could then tell of the commit, and voids wait for the gateway's share.

## Fix

The call makes no further request, but hears those under way. `TestACancellingOutboxHearsItsOwnCommitThoughItsVoidIsHeldUp` checks it. If the answer is lost on its way, it is still the void that tells.
