# If the disks filled during a rush, expired IDs were never freed

It was found by a black-box test by a model that had not written the code.

## How it showed

The disks filled in a rush, and the load ended. 90 s after `--remember-ids 5s` no ID had been freed, and writes still got `no_space`. A trim took 145 s to free anything.

## Cause

The flow controller does not steer while it gives no credit, so the rush lasted as long as `no_space`. Upkeep puts forgetting off until a rush ends, so each waited for the other.

## Fix

A validator's ingress reports no rush to upkeep, readers or the archive while the cluster is stopped for space. The fair rate stays, for the load that comes back.

## Test

`TestARushLeavesTheDisksAloneWhileTheyAreFull`, which failed before the fix, and the script.

## Cost

None.
