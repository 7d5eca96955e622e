"""A rush of 1,000 gateways that obey hints, beside two that flood. Every validator is killed and started again. In the 20 s after
that, a flooder may get at most ten writes a second more than an obedient gateway. With --control there is no outage."""
from rush import *

OUT, BACK, END = 12, 15, 37
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.5}))
rush = Rush(cluster, [{"name": "obedient", "mode": "obey", "count": 1000, "size": 160, "window": 2, "to": END},
                      {"name": "flooders", "mode": "once", "count": 2, "rate": 2000, "batch": 10, "size": 160, "window": 64, "to": END}])
if "--control" not in sys.argv:
    rush.at(OUT)
    for v in cluster:
        v.stop()
    rush.at(BACK)
    for v in cluster:
        v.start()
rush.report()
rush.timeline(2)
obedient, flooder = (rush.total(name, BACK, BACK + 20)["committed"] / 20 / count for name, count in [("obedient", 1000), ("flooders", 2)])
figure = f"over 20 s a flooder got {flooder:.1f} writes a second, and an obedient gateway {obedient:.1f}"
want(flooder <= obedient + 10, figure)
finish(figure)
