# A catch-up turned fair shares off

Found by a black-box test by a model that had not written the code.

## How it showed

In a flood that began during a catch-up, there was no fair rate, and only 28% to 38% of light gateways' writes got in.

## Cause

A rush began only if commits were slow. Under slack the queue is at the leader, before proposal, so commits stayed quick.

## The fix

While the leader holds commits back, a long queue is enough to begin a rush.

## What it cost

A queue that forms during a catch-up starts pacing sooner.

## Tests

`TestARushThatBeginsUnderSlackFindsTheCapacityAndHasFairShares` found no fair rate without the fix. The script of this name shows it on real processes.
