# One stale address of a name ended every tail in an outage

Found by a black-box test by a model that had not written the code.

## How it showed

One of a name's four addresses led to another log. When the three validators were down for five seconds, a tail ended with `ErrWrongLog`.

## Cause

Strangers and gaps were counted by configured endpoint, so one address spoke for its whole name.

## Fix

In both clients, every address in a round must show the stranger or the gap.

## Test

`TestOneStrangeAddressCondemnsNoName`, and "one address with another log condemns no name" in TypeScript. The script is `test/known/fixed/one-stale-address-ends-a-tail.py`.

## Cost

None.
