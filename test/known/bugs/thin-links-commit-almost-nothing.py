"""Nine validators are offered 200 writes a second, and then every link is capped at 0.5 Mbit/s. A leader's link has room for eight
copies of 30 writes a second, and a third of that must commit. With --control the cap is 6 Mbit/s."""
from rush import *

MBIT, END = 6 if "--control" in sys.argv else 0.5, 35
cluster = found(Cluster(9, lab={"sync": "2ms", "mib_per_s": 11}))
rush = Rush(cluster, [{"name": "shops", "mode": "obey", "count": 20, "rate": 10, "size": 160, "window": 4, "to": END}])
rush.at(5)
for v in cluster:
    v.faults(sync_micros=2000, mib_per_s=11, mbit_per_s=MBIT)
rush.report()
rush.timeline(5)
rate = rush.total("shops", 15)["committed"] / (END - 15)
figure = f"10 to 30 s after all nine links were capped at {MBIT} Mbit/s, {rate:.1f} writes commit a second"
want(rate >= 10, figure)
finish(figure)
