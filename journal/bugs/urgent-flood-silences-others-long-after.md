# An urgent flood silenced the other gateways long after it ended

Found by a black-box test by a model that had not written the code.

## How it showed

A minute after an urgent gateway's flood of 12 s, ordinary gateways still sent nothing to an idle cluster.

## Cause

The flood brought the fair rate to about 3 bytes a second. Paces and pauses followed from that, and only an answer can lift them.

## The fix

A validator's pace and pause now bring a gateway back within about 5 s. They are longer only if an even share of the cluster, among the gateways that have written, would take longer too. What is admitted has not changed. Both pacers also take no pace to be under 0.1 a second, where the floor was 0.01.

## What it cost

Gateways that are crowded out are refused about every 5 s. Where a share is under one write in 10 s, clients come back early and may be refused.

## Tests

`TestGatewaysThatAGreatWeightCrowdsOutTryAgainSoonUnlessTheyAreMany`, `TestNoPaceSilencesAGatewayForLong` and its TypeScript twin failed without the fix. The script of this name shows it on real processes.
