# Waits stay long after disks have recovered in steps

Found by a black-box test by a model that had not written the code. [Rarer dips](slow-syncs-refuse-large-writes.md) seemed to make this older bug steady.

## How it showed

In a rush, syncs took 700 ms, then 150 ms, and then 2 ms. Commits then took 0.9 to 1.9 s for about 35 s, where 59 ms is due.

## Cause

The rush filled the queue that the slow syncs had been given, so no commit was quick. A dip needed five of the old turnarounds with a steady queue, and could only halve the fixed delay.

## A partial fix

In a rush with a fixed delay of over 185 ms, the leader times an empty entry as soon as its own disk's syncs seem to take under half of that. What an empty entry shows is believed at once. Dips are now rare on very slow syncs only while nobody is limited.

That last change and the belief alone left 1.6 s in three runs of four.

## It came back

Another such test, on a busy host, saw commits take 309 to 1,613 ms in 6 runs of 12, and 45 to 103 ms in the rest. Release 0.5.0 gave 1,012 ms in one run. So the script is that of an open bug again, with the same limit.

In the three bad runs that were read, the first step had put the fair rate into a lull, and the rule above needs somebody to be limited. Gateways then filled a window of 4 to 6 MB with no refusal and no dip. The rule also needs a fixed delay of over 185 ms, and one of 158 ms can only be halved by each dip. We have not tried to widen it. With one step, from 150 ms to 2 ms, five runs of five were well.

## Fix

The dips are gone. The voters [measure their own disks](../measuring-at-the-source.md), and time a bare sync as soon as theirs stray from the line. The script then gave 51 ms.

## Tests

`TestWaitsShortenSoonAfterSyncsRecoverInSteps` had waits of 0.9 to 2.1 s without the fix. `test/known/fixed/waits-stay-long-after-disks-recover-in-steps.py` shows it on real processes.
