"""A backup that holds every trimmed record cannot go on, if retention has trimmed a command that followed its end.

With --control the retention waits for this backup.
"""
from lab import *

cluster = Cluster(3).found()
control = "--control" in sys.argv
cluster.fill(10)
cluster.must("backup", ROOT / "backup")
cluster.must("retention", "--max-age", "8s", f"--only-backed-up={str(control).lower()}", "--yes")
need(wait(lambda: all(v.status()["first_position"] == 11 for v in cluster), 30), "the records did not expire")
time.sleep(4)
cluster.fill(1)
done = cluster.weir("backup", ROOT / "backup")
want(done.returncode == 0, f"the backup holds 1 to 10, the cluster holds 11, and the next run exits with {done.returncode}: {done.stderr}")
finish("the backup went on")
