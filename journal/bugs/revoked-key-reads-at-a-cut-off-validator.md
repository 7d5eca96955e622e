# A revoked key read its records at a validator that was cut off

Found by a black-box test by a model that had not written the code.

## How it showed

A minute after a revocation was acknowledged, the key still read its gateway's records with `min_position`, at a follower that heard nobody.

## Cause

A pass was judged by what the validator had applied, and such a read passes no barrier.

## Fix

A read or a tail with a pass always passes one, and its key is checked after that.

## What else was weighed

Giving passes [the five minutes of tokens](removed-token-reads-at-a-cut-off-validator.md) would weaken the promise about keys. No earlier release has passes, so no program relies on such reads in an outage.

## Cost and limits

With `min_position`, a gateway's read takes a round trip to the leader, and fails while there is none. A tail that was open before the cut can go on through the records that its validator already has.

## Test

`TestAPassOpensNothingOnAValidatorThatIsCutOff` failed without the fix.
