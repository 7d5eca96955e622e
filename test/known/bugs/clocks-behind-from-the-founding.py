"""Every clock is a day behind before a log gets its first record, and is put right later. A read of the time in which the records
were written must hold them, or fail. With --control the clocks are right. It takes 80 s, since a jump must hold for a minute."""
import datetime
from lab import *

cluster = Cluster(3, lab={}).found()
since = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
for v in cluster:
    v.faults(clock_offset_seconds=0 if "--control" in sys.argv else -86400)
time.sleep(66)
cluster.fill(10)
for v in cluster:
    v.faults(clock_offset_seconds=0)
time.sleep(3)
cluster.fill(1)

read = cluster.weir("read", "--json", "--since", since)
found = len(read.stdout.splitlines())
figure = f"with all clocks right again, `weir read --since` exited with {read.returncode}, and gave {found} of the {len(cluster.acked)} records written since then"
want(read.returncode != 0 or found == len(cluster.acked), figure)
finish(figure)
