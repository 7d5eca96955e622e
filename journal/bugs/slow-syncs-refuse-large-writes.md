# Slow syncs refuse a light load of large writes

Found by a black-box test by a model that had not written the code, as a form of [an earlier bug](slower-syncs-trap-capacity-at-its-floor.md).

## How it showed

Ten writes of 16 kB a second are 1% of what the disks can carry. After syncs slowed from 2 ms to 200 ms, much of that load was refused, for as long as they stayed slow.

## Cause

Slow syncs look like a queue, so the queue was cut to one or two writes. Each then had a sync of its own. A dip finds the fixed delay by shortening the queue, and this one could not be shortened.

## Fix

If commits take longer than the wait even in a dip, or plainly would, the leader lets the disks run dry and proposes an empty entry. Its delay is the fixed delay. As before, it takes two dips to raise that figure. Every release already writes and replays empty entries in mid-term, so no format changes.

On real processes, the case that showed it now has all its writes taken.

## What else was tried

In the model, with ten writes a second of 16 to 220 kB:

| Attempt | What was still refused after 30 s |
| --- | --- |
| Time an empty entry only if the dip could not halve the queue | Up to two thirds at 500 ms. With a few writes in the queue, a dip can halve it by chance, and finds far too little. |
| Time one whenever the delay stays long, and take off a dip's margin of error | Up to a quarter at 500 ms. |
| **The same with no margin, since nothing is extrapolated** | Nothing at 200 or 500 ms. |

At first every dip ran its course before the empty entry. With syncs of 2 s that slowed the recovery of small writes, and `TestALightLoadIsTakenOnceSyncsHaveBecomeVerySlow` failed.

## Syncs of a whole second

With writes of 64 kB, a third to a half of the load was still refused a minute later, though the model took it all. There were two more causes.

- **Upkeep took every other sync.** A checkpoint and its flush came every four seconds and need about six, so a write took 3 to 5 s. Each bit by which the leader's fixed delay exceeds 100 ms now puts the next checkpoint off 60 times as long.
- **Dips held writes until they timed out,** and one that extrapolated halved the fixed delay. From a fixed delay of 0.5 s, a dip now times only an empty entry. While nobody is limited and commits take no longer than the wait, it comes every five minutes at most.

| Build | Taken, 22 to 42 s after the change |
| --- | --- |
| Before | About a third |
| Rarer checkpoints, and no dips while nobody is limited | 89% and 100% |
| Both changes | 100% in seven runs, 99% and 98% in two |

## What remained

The recovery takes 10 to 23 s, where the manual promises about three. The two dips alone take eight syncs, and capacity has collapsed by then. The script, which wants over 99%, still shows that in about one run in nine.

## The last fix

The dips are gone, and the voters [measure their own disks](../measuring-at-the-source.md). A first version took the syncs of a checkpoint for a slower disk, and the script then had 56% of its writes taken. A few slow syncs that other files would explain no longer count, and two runs had 100%. `TestOtherFilesSyncsDoNotLowerTheRateOfSlowSyncs` fails without that.

## Test

`TestLargeWritesAreTakenOnceSyncsHaveBecomeSlow`, in the model. `TestSyncsOfASecondAreLeftToTheLog` and `TestNothingHoldsWritesThatFitOnSyncsOfASecond` failed without the later changes.

## Cost

On syncs of a second, a restart replays up to a minute of log, and at most 64 MiB.

Such a dip holds new writes at the leader for about two more syncs. It does not happen where the dip's short queue commits within the wait, as at month-end. Of 20 unseen seeds of the model, 16 are unchanged. One lost 1% of its goodput, and another's p99 rose from 275 to 407 ms.
