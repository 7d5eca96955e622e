# The pace outlasted a flood of the cores

Found by the project's own checks of release 0.3.0.

## How it showed

For 10 s after a flood of the validators' cores had ended, nearly all of a load that fitted was refused.

## Cause

Cores have hardly a queue until they are full. So while they had a known limit, the cluster counted as busy whatever the load, and that limit lapses only after 10 s.

## Fix

They count as full only for a second after a standing queue, or while they do over half of their known limit. The limit itself is kept as before, and so is the pace that awaits gateways which have fallen silent.

## Test

`TestAFloodOfTheCoresIsOverSoonAfterItEnds`. Without the fix the cluster was still over capacity after 3 s, at each of three loads.

## What else was tried or weighed

Forgetting the limit sooner would make a flood that only pauses begin from nothing.

## Cost

None seen. A load of over half the cores' limit is still paced for the ten seconds. This was not run on separate one-core machines.
