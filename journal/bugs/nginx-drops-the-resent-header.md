# The nginx file dropped another proxy's mark of a resent write

Found by a black-box test by a model that had not written the code.

## How it showed

A load balancer in front of nginx lost an answer, and resent the write with `Weir-Proxy: resent`, as the manual demands. The second try was refused. An outbox then cancelled a transfer that was in the log, and a repeated `weir write` doubled its line.

## Cause

The file set that header at every level, and never read the one that had arrived.

## Fix

A request that arrives marked keeps its mark, on every route.

## Test

`TestTheMarkOfAProxyInFrontIsKept`, which fails without the fix. The first script now passes in all its forms.

## Cost

Such a write is not moved on from a validator that is out of service, since its answer is `unknown`.
