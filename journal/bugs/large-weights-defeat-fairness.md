# Weights far from 1 switched fairness off

Found by a black-box test by a model that had not written the code.

## How it showed

With every weight at 100,000, flooders got 800 to 1,000 shares, and light gateways got 40% in. With 1,500 or 0.01, flooders got 6 to 12 shares.

## Cause

A gateway is charged its bytes over its weight, but three limits were in plain bytes: a bucket's depth, the lowest rank, and the highest fair rate.

## Fix

A bucket's depth goes by its own gateway's weight. The leader measures the weight of the gateways that are writing, as the committed bytes over their charges, and divides the pace's limits by it. Every grant carries it for the next leader. Ranks go down by another factor of a million. Those below 0 travel in a field of their own, and are also counted at 0, so a leader of 0.3.0 sees what it saw before.

## Test

`TestEqualWeightsGiveEqualSharesWhateverTheirSize`, in the model, from 0.001 to a million. All four weights failed without the fix.

## What else was tried or weighed

Dividing all weights by the mean of the registered gateways would be wrong where most are idle, and would change the fair rate's unit during an upgrade.

## Cost

Eight bytes for each gateway. With weights of 1, every figure is the same as before.
