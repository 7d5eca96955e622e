# Behind a proxy, a cluster that was down gave exit code 1

Found by a black-box test by a model that had not written the code.

## How it showed

Every command exited with 1, where it gives 3 or 4 with no proxy.

## Cause

A proxy's 502 or 503 was a plain error.

## Fix

A proxy's 502, 503 or 504 counts as a timeout does: 3, or 4 where something may have taken effect.

## Test

`TestAProxyWithNoValidatorBehindItMeansTryLater`.

## What else was weighed or tried

It cannot count as unreachable, since the proxy may have passed the request on.

## Cost

None.
