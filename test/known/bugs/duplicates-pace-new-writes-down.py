"""100 gateways that obey hints are in a rush. From second 15, 80 of them send only writes that have committed already, which take
no room on the disks. The other 20 must then have the disks to themselves. With --control the 80 send nothing instead."""
from rush import *

END, SWITCH, STEADY = 50, 15, 28
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.25}))
rush = Rush(cluster, [
    {"name": "new", "mode": "obey", "count": 20, "size": 160, "batch": 4, "window": 8, "to": END},
    {"name": "again", "mode": "obey", "count": 80, "size": 160, "batch": 4, "window": 4, "resend": 1, "resendfrom": SWITCH,
     "to": SWITCH if "--control" in sys.argv else END}])
rush.report()
rush.timeline(5)
capacity = sum(rush.total(name, 5, SWITCH)["committed"] for name in ("new", "again")) / (SWITCH - 5)
new, repeats = rush.total("new", STEADY)["committed"] / (END - STEADY), rush.total("again", STEADY)["duplicate"] / (END - STEADY)
figure = f"beside {repeats:.0f} duplicates a second, new writes commit at {new:.0f} a second on disks that took {capacity:.0f}"
want(new > 0.6 * capacity, figure)
finish(figure)
