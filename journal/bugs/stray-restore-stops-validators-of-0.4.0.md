# A stray restore by this release stops a live majority of 0.4.0 at its next restart (open)

Found by a black-box test by a model that had not written the code. It is journal/bugs/restart-beside-a-stray-restore-stops-the-cluster again.

Two of three validators run 0.4.0, and are out of reach while this release restores a backup on the third. They come back and take writes beside it. One of the two is restarted.

They should go on. Instead a live validator exits with "the cluster has been recovered by force", and advises emptying its folder, which holds the newest writes.

It showed in 3 of 3 runs. It did not with `--control`, nor with `--old`, in which 0.4.0 makes and runs the restore.

Cause, by reading: 0.4.0 exits if it meets a higher epoch while it has no leader. Its own restored validator had yielded for good by then. This release's never yields (node/lineage.go), and its random epoch is above 1.

Fix: a validator whose epoch takes no writes should not show that epoch to a peer of 0.4.0 once it has seen the peer's epoch take writes, also after a restart.

## Test

`test/known/bugs/stray-restore-stops-validators-of-0.4.0.py` shows it.
