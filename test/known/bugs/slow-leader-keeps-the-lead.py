"""A rush. From second 10 the leader's link slows by steps, until it carries a quarter of what the disks take. Two voters with good
links are there, so the rate must come back. With --control no link is slowed."""
from rush import *

END = 50
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 1}))
rush = Rush(cluster, [{"name": "heavy", "mode": "obey", "count": 40, "size": 900, "window": 2, "to": END}])
leader = cluster.leader()
for at, mbit in [] if "--control" in sys.argv else [(10, 12), (13, 8), (16, 6), (20, 4)]:
    rush.at(at)
    leader.faults(sync_micros=2000, mib_per_s=1, mbit_per_s=mbit)
rush.report()
rush.timeline(5)
before, after = rush.total("heavy", 4, 10)["committed"] / 6, rush.total("heavy", END - 10)["committed"] / 10
kept = leader.status().get("phase") == "leader"
figure = f"20 s after the leader's link slowed to 4 Mbit/s, the lead has {'not ' * kept}moved, and {after:.0f} writes commit a second, against {before:.0f} before"
want(not kept or after > before / 2, figure)
finish(figure)
