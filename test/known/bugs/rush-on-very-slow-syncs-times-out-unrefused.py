"""Every disk's syncs take 1.5 s, and gateways that obey their hints have more to send than the disks can take. The excess must be refused at once,
and light gateways must get through. But the leader aims at a queue that is longer than the 5 s for which a write waits, so writes of all gateways time out.

--control  the syncs take 0.4 s
--calm     the syncs take 1.5 s, and only the light gateways write
--0.5.0    that release
It takes 1.7 minutes."""
from rush import *
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0
FROM, END, MIB = 40, 85, 0.1
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": MIB}))
heavy = {"name": "heavy", "mode": "obey", "count": 20, "size": 500, "batch": 2, "window": 64, "from": 12, "to": 12 if "--calm" in sys.argv else END}
rush = Rush(cluster, [heavy, {"name": "light", "mode": "once", "count": 10, "rate": 0.5, "size": 160, "window": 8, "to": END}])
for v in cluster:
    v.faults(sync_micros=400_000 if "--control" in sys.argv else 1_500_000, mib_per_s=MIB)
rush.report()
rush.timeline(5)
heavy, light = rush.total("heavy", FROM), rush.total("light", FROM)
figure = (f"from {FROM - 12} s into the rush, {light['timed_out']:.0f} of {light['sent']:.0f} writes of light gateways timed out; of {heavy['sent']:.0f} "
          f"of heavy ones, {heavy['timed_out']:.0f} timed out and {heavy['over_share'] + heavy['over_capacity']:.0f} were refused")
want(light["timed_out"] < light["sent"] / 10, figure)
finish(figure)
