# Light gateways that sent batches were refused as over their share

Found by a black-box test by a model that had not written the code.

## How it showed

In a steady rush, gateways at a fifteenth of the fair rate got 67% in at the first try with 20 writes to a request, and 22% with 64.

## Cause

A bucket holds about seven writes and 0.2 s of the fair rate, however long its gateway has been silent.

## Fix

A gateway saves what it writes below half the fair rate, up to 128 usual writes. A request of several writes that its savings cover is not over its share, and ranks no higher than a light gateway. Savings begin at nothing when a rush does, so its onset is as before. They can go four times as far into debt, so that a gateway which spends them at every validator at once must repay that.

## Test

`TestLightGatewaysMaySendBatches`, in the model, failed for 20 and 64 without the fix. `TestBatchesSavedUpForEveryIngressAtOnceAreRepaid` bounds the gain.

## What else was tried or weighed

Deeper buckets for all would let every heavy gateway through for 128 writes at the onset. Savings were first also applied to single writes in flight. Together with [another fix](large-payload-flooder-gets-a-share-per-validator.md), that raised the p99 of `TestABacklogDrainsSteadilyNearCapacity` from 106 to 168 ms, so single writes are judged as before.

## Cost

Eight bytes for each gateway. A batch passes whole only once the rush has lasted long enough to save for it.
