# One follower without its far links stalled a rush

Found by a black-box test by a model that had not written the code.

## How it showed

When the leader's only neighbour lost its links to the other regions, a rush fell to 3% for about ten seconds, and commits stayed slow.

## Cause

When no candidate had room, `feederOf` chose the least loaded, which was the failed relay. The far followers asked the leader for each entry, and its answers kept it the more loaded.

## The fix

A relay that has failed a follower again in its trial is not chosen to feed that follower while its blame lasts, whatever the loads.

## What else was considered

We first passed over a relay after its first failure. On noisy hosts that sent more copies between regions than `TestNoiseDoesNotLoadTheLeadersLink` allows.

## What it cost

The leader sends those copies itself, as it did on request before. Goodput can still fall to a fifth for about 3 s after the cut, since the first failure is not enough. Each new trial of the relay still delays a few commits, at last once a minute.

## Tests

`TestNeighboursWithNoFarLinksArePassedOver` has a p90 of 13 ms, and had 266 ms without the fix. The script of this name shows it on real processes.
