# A reboot hid that a restore had been given up, and a worker skipped what it had undone

It was left over from [an earlier fix](abandoned-restore-makes-a-worker-skip.md), whose bug a black-box test found, by a model that had not written the code.

## How it showed

A worker undid two records for a restore. The hosts rebooted, and the old folders were started again. No shard stopped, and the worker went on past those records.

## Cause

Only the marker, which is in memory, knew that the restore had taken writes.

## Fix

That part of the marker is now also kept in a folder beside the data folder, which stays when the data is replaced. The systemd unit, the container and the Kubernetes manifests can write there already. A validator that cannot write it says so in its log. A file that it could not change is not believed, or a stale one would ask for a vouch after every reboot.

## What is left

[Other hosts know nothing of the restore.](abandoned-restore-on-other-hosts-goes-unnoticed.md)

## Test

`TestAHostRemembersARestoreThroughARebootUntilItIsVouchedFor`, and the script of this name.

## Cost

A host that has served a restore has one more folder and file. Going back to the old folders takes a vouch even after a reboot.
