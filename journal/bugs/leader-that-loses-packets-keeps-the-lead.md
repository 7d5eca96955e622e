# A leader that loses packets keeps the lead

Found by a black-box test by a model that had not written the code.

## How it showed

Nine validators took a sixth of what their disks store. With 5% of the packets lost between the leader's region and the others, half of that was refused, and the status said only `OVER CAPACITY`.

## Cause

Leaders were ranked by a median of round trips to a majority, which lost packets do not move.

## Fix

[A leader is judged by what its writes lose.](../what-writes-lose.md) The status names a slow leader, and the cause.

## Test

`TestTheLeadLeavesARegionThatLosesPackets`, and the script that first showed it, which loses real packets.
