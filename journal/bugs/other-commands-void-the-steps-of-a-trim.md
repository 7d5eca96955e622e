# Other commands voided every step of a long trim

It was found by a black-box test by a model that had not written the code. It came with [the steps in the validator](long-trim-relies-on-an-old-reading.md).

## How it showed

While another operator added gateways, a long trim made no step. It passed whole 33 s after its first object had been read and lost.

## Cause

Each attempt waited 3 s for more reading before it proposed its step. Any later command voided its ticket meanwhile, and the turn that the leader keeps for a new ticket lasts only 2 s.

## Fix

An attempt proposes a step as soon as one is ready, so the repeat with the new ticket uses its turn.

## Test

The script, which showed the bug before the fix.

## Cost

A long trim has more steps, and each takes a few entries.
