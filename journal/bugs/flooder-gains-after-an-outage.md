# Just after an outage in a rush, a flooder got many shares

Found by the project's own checks of release 0.3.0.

## How it showed

In the 20 s after every validator was killed and started again, a flooder got 15 to 51 writes a second, and an obedient gateway 2.

## Cause

Only memory held the rush's figures, and a new leader took none that were over 10 s old. So nobody was limited until a queue showed overload, and flooders filled that queue.

## Fix

No outage ends a rush, so its fair rate no longer expires: a new leader starts from that unless a grant has shown that it is over. Each validator also keeps it in the file `rush`, which it looks at every 5 s. It writes that when the fair rate has halved or doubled, and removes it when the rush has ended. A flooder then got 2.4 to 5.8 writes a second. [Capacity is not kept.](remembered-rush-floods-disks-that-come-back-slower.md)

## What else was tried

Ranking gateways higher whose writes come suddenly left a flooder 25 and 43 writes a second. Holding the first writes against it afterwards cannot help, since its whole share of those 20 s is 40 writes.

## Cost

Two syncs a few times in each rush. If the gateways do not return after the outage, the old pace remains as after any silence: for 5 s of light traffic or 50 s of none. A rush that began under 5 s before the outage may be forgotten.

## Tests

`TestANewLeaderInheritsARushAfterAnyOutageUnlessItHasSeenItEnd` and `TestTheFolderHoldsARushsFiguresUntilItEnds` cover the new code. The script of this name failed without it, on real processes.
