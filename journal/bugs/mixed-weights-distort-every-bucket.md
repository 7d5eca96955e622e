# A few extreme weights distorted every gateway's bucket

Found by a black-box test by a model that had not written the code.

## How it showed

Beside two gateways of weight 100, light ones of weight 1 got 14% of their batches in. Beside occasional large writes at a weight of 0.001, flooders of weight 1 got 3.4 to 4.7 shares.

## Cause

[The fix for weights](large-weights-defeat-fairness.md) at first sized every bucket by the mean charge of a write. That is right when all weights are equal, which was all that its test tried, but a few writes of an extreme weight move it a hundredfold.

## Fix

A bucket and its savings go by the mean write over the gateway's own weight. Where the pace needs a typical weight and not a limit, it takes the geometric mean.

## Test

`TestOtherGatewaysWeightsChangeNobodysBucket` and `TestLightGatewaysAreServedBesideGreatWeights` failed without the fix. On real processes the light gateways now got 100%, and a flooder 1.2 shares.

## Cost

A logarithm on the leader for each write whose weight is not 1.
