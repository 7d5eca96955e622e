# A restore on other hosts was given up unnoticed

It is what [an earlier fix](abandoned-restore-goes-unnoticed-after-a-reboot.md) left of a bug that a black-box test found, by a model that had not written the code.

## How it showed

A worker undid records for a restore, which was then given up. The old folders started on hosts that never ran it, so no shard stopped, and the worker did not get those records again.

## Cause

The old folders, their hosts, and a worker with no cursor of its own held the same bytes as after a plain outage, which must stop no shard.

## Fix

Such a worker gets no shard in a restored log until [it names that epoch](../workers-and-epochs.md). A log that does not descend from the epoch stops it.

## Test

`TestAWorkerNoticesThatARestoreOnOtherHostsWasGivenUp`, `TestAWorkerWithNoCursorNamesTheLastRestoresEpoch`. The script is `test/known/fixed/abandoned-restore-on-other-hosts-goes-unnoticed.py`.

## Cost

One more setting after each restore or forced recovery. Kafka's groups needed [a fix of their own](abandoned-restore-makes-a-kafka-group-skip.md).
