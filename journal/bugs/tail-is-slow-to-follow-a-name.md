# A tail kept to a dead address for 30 s

Found by a black-box test by a model that had not written the code.

## How it showed

A name was pointed at a new address, and a tail dialled the old one until its next regular lookup.

## Cause

A tail reported a failure but never left the endpoint, and leaving is what starts a lookup.

## Fix

In both clients, a tail leaves an endpoint that fails.

## Test

`TestATailLeavesAnEndpointThatFails`, and "a tail looks its name up after a failure" in TypeScript. The script is `test/known/fixed/tail-is-slow-to-follow-a-name.py`.

## Cost

A tail's failure now moves the client's other requests too, as a read's does.
