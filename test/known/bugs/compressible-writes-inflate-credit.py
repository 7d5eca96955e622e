"""Healthy disks that never change. For 8 s gateways write payloads that are mostly zeros, and all commit. Four seconds later, others send
one burst of payloads that do not compress. What does not fit must be refused, and the backlog must drain within 60 s.
With --control the first payloads do not compress either."""
from rush import *

BURST = 12
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.5}))
rush = Rush(cluster, [
    {"name": "light", "mode": "once", "count": 20, "rate": 2, "size": 160, "window": 16, "to": BURST + 62},
    {"name": "first", "mode": "once", "count": 20, "rate": 30, "size": 65536, "window": 64, "to": 8, "payload": "noise" if "--control" in sys.argv else "blank"},
    {"name": "burst", "mode": "once", "count": 40, "tick": 100, "batch": 8, "size": 262144, "from": BURST, "to": BURST + 1}])
rush.report()
rush.timeline(6)
backlogs = [(at - BURST, max(s["flow"]["backlog_bytes"] for s in views.values())) for at, views in rush.polls if at > BURST and views]
peak, lasted = max(size for _, size in backlogs), max([at for at, size in backlogs if size > 200_000], default=0)
shut_out = sum(not second.get("committed") for second in rush.result["groups"]["light"][BURST:])
figure = (f"the burst left a backlog of {peak / 2**20:.0f} MiB, which {'was still there after' if backlogs[-1][1] > 200_000 else 'lasted'} {lasted:.0f} s; "
          f"{rush.total('burst')['timed_out']:.0f} of its writes timed out, and light gateways got nothing in for {shut_out} s")
want(lasted < 25, figure)  # an idle cluster takes up to 1.5 MiB at each validator, which is 9 s of these disks
finish(figure)
