# An outbox answered 200 for a payload that was never paid

Found by a black-box test by a model that had not written the code.

## How it showed

A `DELETE` got 410, a restore brought the paid record back, and a `PUT` of another payload got 200.

## Cause

A recovery stored its verdicts by another path than the sender's, and left a committed row with no digest.

## Fix

Every verdict on a stored row goes through `row.judged`, which removes such a row. For one that 0.5.0 has left, a `PUT` asks the log.

## Test

`TestARowWithNoDigestVouchesForNoPayloadAfterARestore`. The script is `test/known/fixed/outbox-says-paid-for-any-payload-after-a-restore.py`.

## What else was weighed or tried

Mending only the `PUT` would leave rows that a second restore makes `lost`.

## Cost

None.
