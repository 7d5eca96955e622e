"""A backup that was begun after a trim, and never pruned, fails every range by the IDs' time with `trimmed`.

With --control the backup is begun before the trim.
"""
import datetime
from lab import *

cluster, backup = Cluster(3, lab={"segment_bytes": 65536}).found(), ROOT / "backup"
cluster.fill(50, 3000)
if "--control" in sys.argv:
    cluster.must("backup", backup)
cluster.must("trim", "--through", 35, "--yes")
time.sleep(3)
cluster.must("backup", backup)
time.sleep(12)
month = ["--json", "--created-since", datetime.datetime.now(datetime.timezone.utc).isoformat()]
time.sleep(0.1)
cluster.fill(10)
cluster.must("backup", backup)
need(len(cluster.must("read", *month).splitlines()) == 10, "the cluster does not give the range")
done = cluster.weir("read", "--backup", backup, *month)
want(done.returncode == 0 and len(done.stdout.splitlines()) == 10,
     f"the cluster gives the range, and the backup, which holds more, exits with {done.returncode}: {done.stderr}")
finish("the backup gives the range")
