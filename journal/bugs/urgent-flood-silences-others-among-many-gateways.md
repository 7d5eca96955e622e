# Beside many silent gateways, an urgent flood silenced the others for a minute

Found by a black-box test by a model that had not written the code, as a gap in [an earlier fix](urgent-flood-silences-others-long-after.md).

## How it showed

After 35,000 gateways had written once each, an urgent flood crowded out 24 jobs. They were told to wait up to 60 s, and the cluster was idle for 40 and 43 s after the flood.

## Cause

A gateway that is crowded out tries again after 5 s, unless all those attempts would be more than the cluster commits. That was judged by every gateway that had ever written, and by the gateway's whole debt, though an attempt is one write.

## Fix

Each validator keeps a queue of the gateways that it has told to wait long, as it does for credit. A gateway has one place in it, as long as its write would take to commit. The wait is 5 s, or the queue's length if that is more. So silent gateways do not count, and a real crowd returns at about the rate of commits.

The earlier fix had also made the clients take no pace to be under 0.1 a second. The manual promises that they keep every pace, and validators still named lower ones. Now no validator does, and a longer wait is a hint.

## Cost

Eight more bytes for each gateway. Where a share is under one write in 5 s, a few gateways come back early and are refused.

## Tests

`TestGatewaysThatAGreatWeightCrowdsOutTryAgainSoonUnlessTheyAreMany` failed without the fix. The script of this name shows it on real processes.
