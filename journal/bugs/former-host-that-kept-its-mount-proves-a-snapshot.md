# Below level 4, a former host that never unmounted its volume still proves a snapshot (open)

Found by the model that made the earlier fix. What remains of former-host-proves-a-snapshot-in-an-upgrade: only a new mount voids the marker there. By the code the same holds for a sole voter, and on btrfs, ZFS and macOS, where no mount is seen. guarantees.md states it. Reboot the former host first.

## Test

`test/known/bugs/former-host-that-kept-its-mount-proves-a-snapshot.py` shows it.
