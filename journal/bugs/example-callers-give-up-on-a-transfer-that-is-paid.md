# The example callers gave up on transfers that were then paid

Found by a black-box test by a model that had not written the code.

## How it showed

Behind HAProxy, `pay.py` and `Pay.java` exited at a 502.

## Cause

They took every status but 200, 202 and 503 as final. `pay.py` also stopped at `cancelling`.

## Fix

They repeat until 200 or a 4xx.

## Test

`TestOtherLanguagesRepeatUntilAFinalAnswer`. The script is `test/known/fixed/example-callers-give-up-on-a-transfer-that-is-paid.py`.

## Cost

None.
