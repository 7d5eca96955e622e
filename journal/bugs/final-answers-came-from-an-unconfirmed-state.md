# Two final answers came from an unconfirmed state

A model found both by reading, while it made [a confirmed state a type](../confirmed-is-a-type.md).

## How it showed

A validator that was behind answered `weir validator grow` with success and "this begins no epoch", though the others might have completed the upgrade. It also said `forbidden` to a token that might have been removed and added again with a higher role. That takes the API, since `weir token add` never repeats a secret.

## Cause

Both went by the validator's own state, with no barrier.

## Fix

Both follow a barrier, as `unauthorized` already did. A validator that cannot pass one says to ask another.

## Test

`TestOnlyACurrentValidatorSaysThatNoEpochIsNeededToGrow` and `TestOnlyACurrentValidatorCallsARoleTooLow` failed without the fix.

## Cost

A barrier for each request whose role is too low.
