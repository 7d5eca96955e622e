"""A follower is removed under load, and keeps running. The load ends. `weir status` must soon show that nothing is left of the backlog.

With --control it is removed after the load has ended."""
from rush import *
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0
cluster = found(Cluster(4, lab={"sync": "20ms", "mib_per_s": 1}))
leader = cluster.leader()
leaving = next(v for v in cluster if v is not leader)
rush = Rush(cluster, [{"name": "heavy", "mode": "obey", "count": 30, "size": 500, "batch": 4, "window": 8, "to": 10}])
rush.at(13 if "--control" in sys.argv else 4)
cluster.must("validator", "remove", leaving.name, "--yes")
rush.report()
need(wait(lambda: leaving.status().get("phase") == "removed", 20), "it was not removed")
backlog = lambda: next(line for line in cluster.must("status").splitlines() if line.startswith("Backlog"))
want(wait(lambda: "unresolved" not in backlog(), 65, 1), f"65 s after the load, `weir status` still says: {backlog()}")
finish(backlog())
