# A restore that was given up made a Kafka group skip

It is what [the fix for workers](abandoned-restore-on-other-hosts-goes-unnoticed.md) left. A model that had not written the code reproduced it.

## How it showed

A group undid two records for a restore, which was then given up. The old folders started on hosts that never ran it. The group went on with no error, and never got those records again.

## Cause

Only the group's clients had seen both logs, and they named no epoch.

## Fix

A client names [the last restore's epoch](../workers-and-epochs.md) in its SASL user name, under the same rule as a worker.

## Test

`TestAGroupsClientsNameTheLastRestoresEpoch`. The script is `test/known/fixed/abandoned-restore-makes-a-kafka-group-skip.py`.

## Cost

A group's clients need a new user name and a restart after each restore or forced recovery.
