# Slow syncs refused a light load of large writes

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

## Still open

The script now has syncs of a whole second, and writes of 64 kB. On real processes a write then takes 2 to 4 s, and the two dips took 45 s. The fair rate had fallen to its floor by then, and rose slowly: 70 s after the change, half of the load was still refused.

## Test

`TestLargeWritesAreTakenOnceSyncsHaveBecomeSlow`, in the model.

## Cost

Such a dip holds new writes at the leader for about two more syncs. It does not happen where the dip's short queue commits within the wait, as at month-end. Of 20 unseen seeds of the model, 16 are unchanged. One lost 1% of its goodput, and another's p99 rose from 275 to 407 ms.
