"""With one validator down, a cut link between the two followers of a far region nearly stops a rush for as long as it lasts.

The leader reaches both of them, but sends each entry to one through the other. In the control, one of them is cut off from everybody.
"""
from lab import *
from rush import Rush, found
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0
regions = {"v1": "fra", "v2": "fra", "v3": "ams", "v4": "ams", "v5": "lon"}
far = lambda v: [name for name, region in regions.items() if region != regions[v.name]]
cluster = Cluster(len(regions), lab={})
for v in cluster:
    v.configure(regions=regions, lab={"sync": "4ms", "mib_per_s": 2, "peer_delays": dict.fromkeys(far(v), "8ms")})
found(cluster).must("leader", "prefer", "fra")
cluster.leader(cluster[:2])
cluster[4].stop()
group = lambda name, **keys: {"name": name, "to": 36, "size": 200, "via": [0, 1]} | keys
rush = Rush(cluster, [group("light", mode="once", count=100, rate=1, window=4), group("heavy", mode="obey", count=20, batch=32, window=8)])
rush.at(9)
cluster[2].faults(sync_micros=4000, mib_per_s=2, mute=["v4"] + ["v1", "v2"] * ("--control" in sys.argv))
rush.report()
rush.timeline(4)

rate = lambda first, end: sum(rush.total(name, first, end)["committed"] for name in ("light", "heavy")) / (end - first)
before, after = rate(3, 9), rate(16, 36)
need(before > 3000, f"only {before:.0f} writes a second committed before the cut")
figure = f"from 7 to 27 s after the cut, {after:.0f} writes a second committed, which is {after / before:.0%} of the {before:.0f} before"
want(after > before / 2, figure)
finish(figure)
