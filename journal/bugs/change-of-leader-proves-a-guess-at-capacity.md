# A change of leader took the first guess at capacity as proved

A model that had not written the code found it while tracing a thin margin in `remembered-rush-floods-disks-that-come-back-slower`.

## How it showed

That script kills every validator in a rush, and brings them back on disks of 0.4 MiB/s. Its slowest answer must take under 4 s, and took 3.0 to 3.9 s in 37 runs of 44 on crowded cores. In the others the validators had happened to measure their disks before the rush returned.

With one change of leader before the rush returned, 410 to 1,290 writes timed out in seven runs of nine. Light gateways then got under 4% of their writes in for six seconds.

## Cause

A cluster's first leader guesses the capacity, and lets only 1.2 MiB queue until commits have earned more. Grants carried that guess as the window, and a new leader gave any inherited window unlimited room. So an election, a handover or `weir leader prefer` soon after a start lifted the limit.

The thin margin has another cause. That 1.2 MiB is three seconds of those disks. Each ingress has credit for a part of the room, and the parts overlap while demand shifts, so up to 1.54 MiB was queued.

## Fix

Grants carry the bytes that commits have shown to be safe, and a new leader starts from those. A grant of 0.6.0 has no such figure, and is trusted as before.

After an outage in a rush the room begins at half of the guess, since that rush is sure to fill it at once. The script's slowest answer then takes at most 2.3 s, with or without the change of leader, and light gateways get about three quarters of their writes in, where they got just over half.

## What else was weighed or tried

| Option | Verdict |
| --- | --- |
| Halve the guess for every start | A new cluster would refuse first bursts that it takes today. |
| Give out no overlapping credit | A heavy sender that turns to a quiet validator would be refused there. It would also leave the three seconds. |
| Earn nothing from slow commits | That was our first guess at the excess. Traces showed that they had earned only about 110 KiB. |
| Start the script's second load once the cluster is back | Its gateways are then registered on the slow disks, which measures them. The original bug, planted, showed in one run of three, against four of five. |

## Cost

Each grant has six more bytes. After an outage in a rush, the first 300 KiB must commit before the queue may reach its former first length.

## Tests

`TestAChangeOfLeaderKeepsWhatCommitsHaveEarnedAndNoMore` and `TestARushThatReturnsAfterAnOutageMayQueueHalfOfTheGuess` fail without the fix. The script shows it on real processes with `--move`.
