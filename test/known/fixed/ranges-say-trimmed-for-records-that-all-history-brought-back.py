"""After `weir restore --all-history` and any smaller trim, ranges over the records that came back fail with `trimmed`.

With --control the old cluster had trimmed nothing.
"""
import datetime
from lab import *

now = lambda: datetime.datetime.now(datetime.timezone.utc).isoformat()
cluster = Cluster(3).found()
cluster.fill(20)
time.sleep(12)
since = now()
cluster.fill(50)
time.sleep(1)
until = now()
cluster.fill(20)
cluster.must("backup", ROOT / "backup")
if "--control" not in sys.argv:
    cluster.must("trim", "--through", 80, "--yes")
time.sleep(2)
cluster.must("backup", ROOT / "backup")

restore(cluster, ROOT / "backup", "--all-history")
cluster.must("backup", ROOT / "second")
cluster.must("trim", "--through", 10, "--yes")
time.sleep(2)
need(len(records(cluster)) == 80, "the log does not hold positions 11 to 90")
for kind in "created-", "":
    done = cluster.weir("read", "--json", f"--{kind}since", since, f"--{kind}until", until)
    want(done.returncode == 0, f"a range by --{kind}since over positions 21 to 70 exits with {done.returncode}: {done.stderr.partition(chr(10))[0]}")
finish("both ranges were read")
