# A rush on very slow syncs times out instead of being refused

Found by a black-box test by a model that had not written the code. No answer is wrong. Release 0.5.0 has it too, and worse.

## How it shows

Every disk's syncs take 1.5 s, and gateways that obey their hints offer more than the disks take. For as long as the rush lasts, 40% to 50% of light gateways' writes time out, and heavy gateways get five timeouts for each refusal. With syncs of 0.4 s, or with no rush, none times out.

## Cause

The leader aims at a mean wait of two fixed delays and a little more, and the slowest writes wait 1.7 times as long. That is over the 5 s for which a write waits. Dips hold writes for two more syncs. Even with no rush, the slowest writes took 3 to 4.6 s, so such disks leave almost no room for a queue.

## What was tried

We capped the wait, and the delay from which capacity falls, at 1.6 fixed delays where they exceed 2 s. In one run each, the light gateways' timeouts fell from 52% to 29%, and the script wants under 10%. With no queue at all a write already waits for 1.5 syncs, so a lower cap would take any load for overload. We did not keep the change.

## Fix

The voters now [measure their own disks](../measuring-at-the-source.md), so the leader knows what an empty queue costs, and can aim just above it. The mean wait is at most 2.5 s, or 1.7 syncs if that is more, and the room beyond it is at most a second's work. From 28 s into the script's rush, no write timed out in one run. The first seconds of a rush on disks whose rate is not yet known still do.

## Test

`TestARushOnVerySlowSyncsGivesRefusalsAndNoTimeouts` had about 2,200 timeouts on each seed without the fix, and has none.
