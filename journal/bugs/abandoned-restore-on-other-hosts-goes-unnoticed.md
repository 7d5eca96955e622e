# A restore on other hosts is given up unnoticed (open)

It is what [an earlier fix](abandoned-restore-goes-unnoticed-after-a-reboot.md) leaves of a bug that a black-box test found, by a model that had not written the code.

A worker undoes records for a restore, which is then given up. The old folders start on hosts that never ran it, so no shard stops, and the worker does not get those records again. The same goes for a rebooted host whose whole volume is swapped, since that takes the folder with it.

With no archive, no fix is possible there. The old folders, their hosts, and a worker with no cursor of its own hold the same bytes as after a plain outage, which must stop no shard. An archive that the restore took over could tell. That was not built, since it would make a live cluster wait for a vouch after a mistaken restore, and would miss an old cluster that was only cut off.

## Test

`test/known/bugs/abandoned-restore-on-other-hosts-goes-unnoticed.py` shows it.
