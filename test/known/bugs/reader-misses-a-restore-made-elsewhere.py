"""An old backup is restored, and a reader stores a position. A newer backup is then restored on a host that has no note of that.
The reader names no epoch, and must be told that positions before its start were given out again. With --control the note is there."""
from lab import *

cluster = Cluster(1).found()
cluster.fill(5)
cluster.must("backup", ROOT / "old")
cluster.fill(15)
cluster.must("backup", ROOT / "new")
restore(cluster, ROOT / "old")
cluster.fill(5)
"--control" in sys.argv or os.remove(f"{cluster[0].config}.epoch")
restore(cluster, ROOT / "new")
code = cluster.weir("read", "--from", 11).returncode
want(code == 8, f"positions 6 to 10 hold other records, and `weir read --from 11` exited with {code}")
finish("the reader was told")
