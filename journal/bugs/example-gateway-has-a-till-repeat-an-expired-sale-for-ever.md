# The example gateway had a till repeat an expired sale for ever

Found by a black-box test by a model that had not written the code.

## How it showed

A till repeated a sale that had missed its deadline, and `examples/gateway` answered 503, which asks for another try.

## Cause

The example lists the outbox's final refusals, and deadlines had added one.

## Fix

`expired` is now a 409 there, as at the outbox's own port. The other refusals of `Outbox.Put` are listed already, or do call for another try.

## Test

`test/known/fixed/example-gateway-has-a-till-repeat-an-expired-sale-for-ever.py`
