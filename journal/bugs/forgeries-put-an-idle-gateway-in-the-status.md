# Forgeries put an idle gateway in the status

Found by a black-box test by a model that had not written the code.

## How it showed

Batches with random signatures made `weir status` say "Refused shop (32,823/s)".

## Cause

Refusals were counted by the name that they claimed, and a refusal checks no signature.

## Fix

The validator checks a refused write whenever a gateway's count has grown by a quarter, for the first 16 gateways to reach that count. It scales the count by the part that is genuine and new, and lists no gateway without such a sample.

## Test

`TestOnlyItsOwnNewWritesPutAGatewayInTheStatus` fails without the samples, and `TestRefusalsOfAnyNumberTakeFewSamples` bounds them. The script is `test/known/fixed/forgeries-put-an-idle-gateway-in-the-status.py`.

## Cost

A few hundred signature checks a second at most. Where forgeries mix with a gateway's own refused writes, its figure is an estimate.
