"""A write commits on v1 and v2 while v3 is down. Both go back to snapshots, and only v1 reboots. v2's marker shows that its folder is behind, and no
validator holds what it had synced. The cluster must wait, as it does when a majority have lost data, or begin an epoch.

With --control neither reboots."""
from lab import *

c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)
for v in c:
    v.stop(signal.SIGTERM)
snapshots = [Snapshot(v.data) for v in (v1, v2)]
v1.start(), v2.start()
paid = c.write(b"paid", among=[v1, v2])
need(paid["outcome"] == "committed", "no write committed")
v1.stop(), v2.stop()
for snapshot in snapshots:
    snapshot.roll_back()
"--control" in sys.argv or shutil.rmtree("/dev/shm/v1")
for v in c:
    v.start()
later = c.write(b"paid later", seconds=15)
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']} of epoch 1")
finish(f"the later write was {later['outcome']}: {v3.status().get('waiting')}")
