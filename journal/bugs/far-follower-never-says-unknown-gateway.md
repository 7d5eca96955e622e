# Far followers never called a gateway or a token unknown

Found by a black-box test by a model that had not written the code.

## How it showed

With validators 270 ms apart, a follower answered a mistyped gateway or a wrong token with `catching_up`, every time.

## Cause

Those answers wait for a read barrier, which was given 500 ms whatever the distance. From a follower it takes two round trips, or four behind another request.

## Fix

Every barrier's deadline is put off by four round trips, to the leader or to a majority, whichever is longer. [The other waits](far-leader-no-sessions.md) were gone through too.

## Test

`TestABarrierAllowsForTheWayToTheLeader`, in the simulation, which failed without the fix.

## What else was weighed

Lengthening only this wait would have left reads and the question of a restore with the same mistake.

## Cost

Far apart, a barrier that is going to fail takes longer to say so.
