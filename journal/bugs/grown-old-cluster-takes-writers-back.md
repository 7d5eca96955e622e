# An old cluster that grew took writers back from a restore

A model that had not written the code found it by reading, while it looked for a fix for [wrong dates](../epochs-in-order.md#what-a-stronger-promise-would-cost). On real processes, the old log then took two runs of `weir write`.

## How it showed

A restore replaced a cluster, which later came back and began a growth's epoch. It does that unaided if `weir validator grow` had committed just before it failed, and a script that replaces validators can ask for it too. That epoch was dated after the restore, with every clock right. So writers of the restored cluster moved to it, and what it took from them was not in the new log.

## Cause

Writers took any later date as an operator's word that their epoch was given up. A growth says nothing of the kind.

## Fix

Both clients go by the date of the last epoch that was no growth's. `weir vouch --after` did so already.

## Test

`TestAGrowthDoesNotPutAnOldClusterAfterARestore`, and `TestAVouchTakesAGrownClusterPastAnEpochFromBeforeTheGrowth` for the way out.
