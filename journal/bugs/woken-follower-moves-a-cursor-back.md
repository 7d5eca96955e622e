# A follower that woke moved a cursor back

Found by a black-box test by a model that had not written the code.

## How it showed

A follower hung for 20 s with a save in hand. The worker crashed, the follower woke, and the cursor went from 948 to 561.

## Cause

Any save with the lease's fence was stored.

## Fix

From level 6, a worker's save that is behind the cursor renews or ends the lease, and leaves the cursor. Only a claim or an operator takes it back, and both end the lease.

## What else was weighed or tried

Numbered saves would need a field in every client, and positions already are such numbers.

## Cost

A program can no longer rewind by saving an earlier cursor. It claims with that cursor instead.

## Where else it was looked for

A Kafka group may still commit an earlier offset, as a seek does. Its saves come from the coordinator that holds the lease, and from no other validator. Commands have tickets.

## Test

`TestALateSaveTakesNoWorkersCursorBack`.
