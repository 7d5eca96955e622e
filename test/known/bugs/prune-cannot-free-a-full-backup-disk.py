"""`weir backup --prune` deletes the records that the cluster has trimmed (K2), also when the backup's disk has no room for the new ones.

The disk holds 20 of 30 MB, and those 20 are trimmed. With --control it has room for all."""
from lab import *

cluster, backup = Cluster(1).found(), small_disk(ROOT / "disk", 64 if "--control" in sys.argv else 26) / "backup"
for _ in range(4):
    cluster.fill(20, 250_000)
    cluster.must("backup", backup, "--file-size", "1MiB")
cluster.must("trim", "--through", 80, "--yes")
need(wait(lambda: list(cluster[0].data.glob("ids-tombstone-*")), 30), "the trimmed IDs were not saved")
cluster.fill(40, 250_000)
for _ in range(2):
    run = cluster.weir("backup", backup, "--file-size", "1MiB", "--prune")
want(run.returncode == 0, f"all that the backup held is trimmed, and `weir backup --prune` exited with {run.returncode}: {run.stderr.strip()[-150:]}")
finish("the backup went on")
