# A former host's marker proved a snapshot during an upgrade

It was found by a black-box test by a model that had not written the code.

## How it showed

Below level 4, a volume moved to another host and took a write. A snapshot from the move then started on the former host, and a second write was acknowledged at the same position.

## Cause

Below level 4 the log cannot name a start, so nothing voided the former host's marker. A sole voter has the same gap at any level.

## Fix

In those two cases the marker names the mount of the data folder's file system, and proves nothing on another. The mount is known by the inode number of its folder in sysfs, which a container's bind mount does not change.

## Test

`TestBelowLevel4AVolumeThatWasMountedAnewIsUnproved`, `TestEveryReleasesMarkerOpens` and `test/known/fixed/former-host-proves-a-snapshot-in-an-upgrade.py`.

## What was tried

Tying every marker to its mount was weighed, but Kubernetes may unmount a volume between two pods, and each restart would then count as a reboot. A mount's own ID changes with each container, and with each start under the systemd unit. Btrfs and ZFS have no folder in sysfs that can be found from a file's device, and a clone of a volume that stays mounted leaves no trace on its host. For those the former host must still be rebooted. `trust_own_disk` believes a rebooted disk by definition, and so a remounted one too.

## Cost

A sole voter needs a vouch after its volume is mounted anew, as after a reboot. The marker grows from 3 words to 13. The first three are as in 0.5.0, so neither an upgrade nor a way back counts as a reboot.
