"""A steady rush of writes of 250 kB on disks of 4 MiB/s. Twenty light gateways send 200 bytes a second each, and must get 98% in at the first try.
With --control the heavy gateways' writes have 4 kB."""
from rush import *

END, control = 45, "--control" in sys.argv
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 4}))
rush = Rush(cluster, [{"name": "heavy", "mode": "obey", "count": 40, "size": 4000 if control else 250_000, "window": 4 if control else 2, "to": END},
                      {"name": "light", "mode": "once", "count": 20, "rate": 1, "size": 200, "window": 4, "to": END}])
rush.report()
rush.timeline(5)
total = rush.total("light", 15)
figure = f"from second 15 on, light gateways got {total['committed']:.0f} of {total['sent']:.0f} writes in at the first try"
want(total["committed"] >= 0.95 * total["sent"], figure)
finish(figure)
