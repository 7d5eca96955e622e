# In a storm of retries, new writes were refused with the resends

Found by the project's own checks of an earlier release, and scripted by a model that had not written the code.

## How it showed

While 200 gateways resent old writes, 200 others sent only new ones, with random IDs. Of those, 3 to 19 in 600,000 to 900,000 got `lookups_busy`.

## Cause

A filter takes about one new ID in 22,000 for a known one. Such a write needs a read, and waited for the ration that the storm had used up. Only ordered writes could read without a turn.

## Fix

An unordered write reads without a turn too, unless its gateway has lately resent a write or had a lookup refused. "Lately" is 262,144 positions. In that many positions, at most 256 such reads may turn out to be for resends, so a storm of many gateways gains little.

Giving unordered writes the 64 places of ordered ones was ruled out on paper: the storm's gateways would take every place, and with it the right of ordered senders.

## What remains

A new write of a gateway that is itself resending can still be refused, as can one in the moment when thousands of gateways begin to resend. Without a read, nothing tells it from a resend. It commits on a retry.

## Cost

At worst one more read for each 1,024 writes, and 512 KiB of memory.

## Tests

`TestAStormOfResendsRefusesNoOtherGatewaysNewWrite` failed without the fix. `TestAStormOfManyGatewaysGetsFewReadsWithoutATurn` holds the limit. The script of this name shows it on real processes.
