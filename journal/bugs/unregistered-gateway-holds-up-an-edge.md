# An unregistered gateway held up an edge

Found by a black-box test by a model that had not written the code.

## How it showed

Between regions, five writes a second under an unknown name got about 340 of 750 genuine writes refused.

## Cause

A validator asks the leader before it calls a name unknown. That held up the rest of the edge's message, and the stream's only worker.

## Fix

A worker that is about to wait no longer counts as one, so the next request gets another. A request that takes its answer in parts goes in two halves, and the known writes go first. The script now has no refusal.

## Test

`TestKnownWritesDoNotWaitWhileAnotherGatewayIsLookedFor` and `TestARequestThatWaitsForTheLeaderHoldsUpNoOther` fail without it. The script is `test/known/fixed/unregistered-gateway-holds-up-an-edge.py`.

## Cost

A message with an unknown name is copied once. Each waiting worker is charged 16 KiB.
