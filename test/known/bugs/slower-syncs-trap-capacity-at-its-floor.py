"""500 writes a second, about 1% of what the disks' 11 MiB/s can carry. After 10 s every sync takes 500 ms and not 2.
Commits become slow, but the load still fits many times over, so it must be taken. Three clusters try it, since one can escape by luck.
With --control the syncs slow to 25 ms."""
from rush import *

SYNC, END = 25 if "--control" in sys.argv else 500, 70
clusters = [found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 11}, name=name)) for name in "abc"]
rushes = [Rush(cluster, [{"name": "light", "mode": "once", "count": 250, "rate": 2, "size": 160, "window": 32, "to": END}]) for cluster in clusters]
for rush in rushes:
    rush.at(10)
    for v in rush.cluster:
        v.faults(sync_micros=SYNC * 1000, mib_per_s=11)
rushes[0].at(END - 2)
windows = [cluster.leader().status()["flow"]["window_bytes"] for cluster in clusters]
parts = []
for rush in rushes:
    rush.report()
    rush.timeline(10)
    total = rush.total("light", END - 30)
    parts.append(total["committed"] / total["sent"])
figure = (f"30 to 60 s after syncs slowed to {SYNC} ms, three clusters with disks of 11 MiB/s take {', '.join(f'{part:.0%}' for part in parts)} "
          f"of 500 writes a second, with windows of {windows} bytes")
want(min(parts) > 0.6, figure)
finish(figure)
