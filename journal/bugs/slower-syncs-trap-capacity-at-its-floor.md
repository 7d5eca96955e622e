# Very slow syncs trapped capacity at its floor

Found by a black-box test by a model that had not written the code.

## How it showed

Syncs slowed from 2 ms to 500 ms under a load of 1% of the disks' rate. From then on 87% of it was refused, for as long as they stayed slow.

## Cause

Slow syncs look like a queue, so the estimate of capacity fell to its floor. Only a dip can find the syncs' fixed delay, and a dip waits until the estimate agrees with the commits. At the floor it never did, since the commits were lower still.

## Fix

An estimate that has been held at its floor for two seconds counts as steady.

## Test

`TestALightLoadIsTakenOnceSyncsHaveBecomeVerySlow`, in the model. Without the fix it failed for syncs of 500 ms and 2 s.

## What else was tried or weighed

Taking all delay that the floor cannot explain as fixed would need no dip. But on disks or links that really are under the floor, the wait and the queue would then raise each other without end.

At first a dip could begin as soon as the floor was reached. On a leader's thin link that emptied the queue just as the followers were judging it, and in 2 simulations of 60 the leader stayed about 0.6 s longer. `TestAMinorityOnThinLinksNeitherKeepsNorWinsTheLead` caught that.

In the model, the whole load is taken again after about 10 s with syncs of 500 ms, and 35 s with syncs of 2 s, since it takes two dips.

Large writes needed [a fix of their own](slow-syncs-refuse-large-writes.md).

## Cost

None by itself. It made the return from slow syncs slower, which [another fix](pace-stays-low-after-slow-disks-return.md) mends.
