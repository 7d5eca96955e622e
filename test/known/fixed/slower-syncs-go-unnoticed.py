"""A rush on disks of 1 MiB/s with syncs of 2 ms. They then take 1.5 MiB/s, with syncs of 15 ms, which at the short wait gives much the
same capacity. The leader must notice, let writes wait longer, and use the disks. With --control the syncs stay at 2 ms."""
from rush import *

SYNC, CHANGE, END, SIZE = 2 if "--control" in sys.argv else 15, 15, 35, 1800
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 1}))
rush = Rush(cluster, [{"name": "heavy", "mode": "obey", "count": 40, "size": SIZE, "window": 16, "to": END}])
rush.at(CHANGE)
for v in cluster:
    v.faults(sync_micros=SYNC * 1000, mib_per_s=1.5)
rush.report()
rush.timeline(5)
used = rush.total("heavy", CHANGE + 5)["committed"] / (END - CHANGE - 5) * (SIZE + 80) / (1.5 * 2**20)
figure = f"5 to 20 s after the disks changed, with syncs of {SYNC} ms, commits use {used:.0%} of their rate"
want(used > 0.72, figure)  # a leader that has noticed uses 82%
finish(figure)
