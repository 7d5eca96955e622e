# Waits stayed long after disks had recovered in steps

Found by a black-box test by a model that had not written the code. [Rarer dips](slow-syncs-refuse-large-writes.md) seemed to make this older bug steady.

## How it showed

In a rush, syncs took 700 ms, then 150 ms, and then 2 ms. Commits then took 0.9 to 1.9 s for about 35 s, where 59 ms is due.

## Cause

The rush filled the queue that the slow syncs had been given, so no commit was quick. A dip needed five of the old turnarounds with a steady queue, and could only halve the fixed delay.

## Fix

In a rush with a fixed delay of over 185 ms, the leader times an empty entry as soon as its own disk's syncs seem to take under half of that. What an empty entry shows is believed at once. Dips are now rare on very slow syncs only while nobody is limited.

That last change and the belief alone left 1.6 s in three runs of four.

## Cost

A leader whose disk alone is quick makes up to eight more dips in such a rush's first five minutes.

## Tests

`TestWaitsShortenSoonAfterSyncsRecoverInSteps` had waits of 0.9 to 2.1 s without the fix. The script of this name shows it on real processes.
