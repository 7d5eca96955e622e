# An epoch in an upgrade gave two Kafka offsets

Found by a model that had not written the code.

After a vouch in a mixed cluster, the latest offset was 4901836335378484 at two validators, and 181078060915731 at the one of 0.6.0. `weir vouch --after` reported success at that one, and began no epoch. That release also restored a backup of a dated epoch, and gave it a random child.

## Cause

Dated epochs began at any level of the log, though 0.6.0 knows nothing of their order.

## Fix

[That release no longer meets them](../epochs-in-order.md#beside-060), and the command checks that the cluster's epoch follows `--after`.

## Test

`TestALeaderDatesItsEpochOnceTheReleaseBeforeIsGoneOrAnOrderIsNeeded`, `TestTheReleaseBeforeCannotUseARestoreThatIsDated`, and the script of this name.
