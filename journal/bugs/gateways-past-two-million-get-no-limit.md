# From gateway 2,097,152 on, a salvage let an ID commit twice

Found by a model that had not written the code, which read it and then showed it on real processes.

## How it showed

Such a gateway's trimmed IDs were never forgotten, and took 206,054 bytes for ten thousand, against 4,181. A salvage said that every lost UUIDv7 was barred, and one of its writes committed again.

## Cause

The ID index keeps watermarks and limits only for lower numbers, and nothing refused a higher one.

## Fix

From level 6 on, a command that would register one is rejected whole. A salvage may still add the gateway of its voids. In a log that already has more, a salvage that has lost IDs needs `--accept-doubles`.

## What else was weighed

Watermarks for higher numbers need a new format of runs, since the stored ones would say that those gateways have no IDs. The customer has 35,000 gateways.

The index's other bounds only make it read more. The bound on reported backlogs went with [the sparing of those](../the-horizon-guesses-nothing.md).

## Cost

A log has at most 2,097,151 gateways, counting revoked ones. Any that release 0.6.0 registered beyond that still have their IDs kept for ever.

## Test

`TestNoGatewayIsRegisteredWhoseIDsTheIndexCouldNotBar` failed without the refusal. `TestASalvageCannotBarTheIDsOfTooManyGateways` covers only the salvage's check, and no salvage of such a log was run.
