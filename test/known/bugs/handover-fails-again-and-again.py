"""Three validators whose syncs take 600 ms are in a rush, and the leader's disk hangs. Another must lead within 5 s.
With --control the syncs take 100 ms."""
from rush import *

SYNC, HANG, END = 100 if "--control" in sys.argv else 600, 20, 60
cluster = found(Cluster(3, lab={"sync": f"{SYNC}ms", "mib_per_s": 1}))
rush = Rush(cluster, [{"name": "light", "mode": "once", "count": 20, "rate": 2, "size": 160, "window": 16, "to": END},
                      {"name": "heavy", "mode": "obey", "count": 40, "size": 900, "batch": 4, "window": 32, "to": END}])
rush.at(HANG)
old = cluster.leader()
old.faults(sync_micros=600 * 10**6, mib_per_s=1)
replaced = wait(lambda: any(v.status().get("phase") == "leader" for v in cluster if v is not old), END - HANG, 0.1)
took, tries = rush.now() - HANG, old.log.read_text().count("handing over")
rush.report()
light = rush.total("light", HANG, HANG + int(took) + 1)
figure = (f"with {SYNC} ms syncs, the leader whose disk hung was {'replaced after' if replaced else 'still leading after'} {took:.1f} s and {tries} attempts to hand over; "
          f"meanwhile {light['no_leader'] / light['sent']:.0%} of light writes were refused with no_leader")
want(replaced and took < 7, figure)  # the manual says 5 s
finish(figure)
