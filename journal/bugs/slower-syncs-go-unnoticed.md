# In a rush, slower syncs went unnoticed for five minutes

Found by the project's own checks of release 0.3.0.

## How it showed

Disks of 1 MiB/s with syncs of 2 ms became disks of 1.5 MiB/s with syncs of 15 ms. Commits then used 53% of their rate, where a longer wait gives about 80%.

## Cause

At the short wait both disks commit about as much. Only a dip can tell them apart, and only a change in capacity called for one.

## Fix

Syncs differ in size, so each validator fits a line through the sizes and lengths of its last second's syncs. If the leader's line says that an empty sync is slow enough to be worth a longer wait, it makes a dip. The dip's measure is then the fixed delay, but at most 1.3 times the line's. The script's change is followed in about 2 s.

## What else was tried

| Attempt | Result |
| --- | --- |
| A dip every 3 s | 70% of the rate, and in the model month-end's p99 rose from 80 to 92 ms |
| The line calls for a dip, and two dips must agree as usual | Five seeds of six stayed at 57%, since a dip's margin of error is most of what it finds. |
| The lesser of the two measures | The line errs low on purpose, and 10.7 ms for syncs of 15 called for no further dip. In 24 runs the script got 70% to 86%, with a median of 77%, and wants over 72%. Twenty runs now gave 77% to 85%, with a median of 82%. |
| Any line counts | On throttled disks it called for needless dips, and a flooder got 1.59 shares. Syncs that stray far from the line now show nothing. |

## What remains

Only the leader's disk calls for a dip. If a majority's disks change in just this way and the leader's does not, the next regular dip finds it.

## Cost

A leader whose disk alone has slow syncs makes up to eight more dips in a rush's first five minutes.

## Tests

`TestSlowerSyncsOnAFasterDiskAreNoticed` fails in the model without the fix. That fix has been replaced, since the voters now [measure their own disks](../measuring-at-the-source.md), which `TestAGaugeFollowsADiskThatChangesUnderASteadyLoad` covers. The script of this name shows it on real processes.
