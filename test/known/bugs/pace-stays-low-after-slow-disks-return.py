"""A rush of gateways that obey hints. For 20 s every sync takes 2 s, and then the disks are as before. The rate must be back within
2 or 3 s. With --control the disks hang altogether for 5 s instead."""
from rush import *

SYNC, BACK = (5000, 15) if "--control" in sys.argv else (2000, 30)
END = BACK + 14
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 1}))
rush = Rush(cluster, [{"name": "light", "mode": "once", "count": 20, "rate": 2, "size": 160, "window": 16, "to": END},
                      {"name": "heavy", "mode": "obey", "count": 40, "size": 900, "window": 64, "to": END}])
for at, sync in [(10, SYNC), (BACK, 2)]:
    rush.at(at)
    for v in cluster:
        v.faults(sync_micros=sync * 1000, mib_per_s=1)
seconds = rush.report()["groups"]["heavy"]
before = rush.total("heavy", 4, 9)["committed"] / 5
after = [round(s.get("committed", 0)) for s in seconds[BACK:END]]
print("the pace in each second after the return:", [round(s.get("pace", 0), 1) for s in seconds[BACK:END]], flush=True)
took = next((i for i, count in enumerate(after) if count > before / 2), len(after))
figure = f"half of the earlier {before:.0f} commits a second was back {took} s after the disks: {after}"
want(took <= 4, figure)  # a sync that had begun may take 2 s of that
finish(figure)
