# A Go worker with `MaxConnections` never saved its cursor

Found by a black-box test by a model that had not written the code.

## How it showed

With one connection for each endpoint, a worker applied its records again and again.

## Cause

Its tail held the endpoint's only connection, so each save waited until the lease had run out.

## Fix

A tail has a connection of its own, outside the limit. TypeScript has no such limit.

## Test

The conformance case "an open tail holds up no other call", and the script of this name.

## What else was weighed or tried

Nothing else.

## Cost

One more connection for each tail.
