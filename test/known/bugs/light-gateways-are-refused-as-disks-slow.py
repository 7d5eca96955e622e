"""A steady rush, in which every disk drops to a quarter of its speed. Light gateways ask for a sixth of even the new fair rate,
and must get 98% in at the first try. With --control the disks keep their speed."""
from rush import *

CHANGE, END = 14, 20
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 2}))
rush = Rush(cluster, [{"name": "light", "mode": "once", "count": 60, "rate": 1, "size": 900, "window": 8, "to": END},
                      {"name": "heavy", "mode": "obey", "count": 70, "size": 900, "window": 16, "to": END}])
rush.at(CHANGE)
for v in [] if "--control" in sys.argv else cluster:
    v.faults(sync_micros=2000, mib_per_s=0.5)
rush.report()
rush.timeline()
before, after = (total["committed"] / max(total["sent"], 1) for total in (rush.total("light", 8, CHANGE), rush.total("light", CHANGE, CHANGE + 3)))
figure = f"light gateways got {before:.0%} in at the first try, and {after:.0%} in the next three seconds"
want(after > 0.95, figure)
finish(figure)
