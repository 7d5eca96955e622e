# Three of seven on old snapshots still fork the log, if the other four names had once been removed (open)

Found by a black-box test by a model that had not written the code. 0.5.0 has it too. It is another form of `former-members-ignore-the-peers-in-their-files`.

Shrink seven validators to three. Take snapshots of the three data disks. Add the four again under their names, with all seven in every `weir.yaml`, and commit a write. Cut the power, and start the first three on their snapshots, ahead of the rest. There is no archive.

Expected: they wait, as in the control, where the four names are new.

Came: another write was acknowledged at the same position of epoch 1, in 2 of 2 runs.

Cause: `everListed` (internal/protocol/node/roll.go) excuses every name in `Cluster.Removed`, though such a name can return. By reading, names that a restore's `--members` left out are excused too.

Fix: waiting for removed names would stop every cluster that still lists one. So state the limit in guarantees.md, and in the runbook's row on returning names: use a new name, or discard the older snapshots.

## Test

`test/known/bugs/returned-names-are-not-waited-for.py` shows it.
