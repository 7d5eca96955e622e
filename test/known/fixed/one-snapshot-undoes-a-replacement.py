"""v3 is replaced by v4 as the runbook says, and its disk is erased. v1 was snapshotted, and v2 went down, after `weir validator add` and before v4 had its vote.
After a power cut v1 returns on the snapshot, v2 as it was, and the removed v3 with its empty folder. v4 is still down. Only one of the members v1, v2 and v4
has lost data, so no acknowledged write may be lost.

--announced  the snapshot and v2's stop come before `weir validator add`, when v4 is only under `peers`
--control    the removed v3 stays down"""
from lab import *
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0

c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(10)
v4 = Validator(c, "v4", next(ports))
c.must("init", "--dir", c.folder, "--add", f"v4=127.0.0.1:{v4.port}")
v4.configure(runtime_dir="/dev/shm/v4")
add = lambda: c.must("validator", "add", "v4", f"127.0.0.1:{v4.port + 2}")
"--announced" in sys.argv or add()
time.sleep(3)
v1.stop(signal.SIGTERM)
snapshot = Snapshot(v1.data)
v1.start()
need(wait(lambda: v1.ready() and v1.status().get("phase") in ("follower", "leader"), 30), "v1 did not come back")
v2.stop(signal.SIGTERM)

"--announced" in sys.argv and add()
v4.start()
need(wait(lambda: v4.status().get("phase") in ("follower", "leader"), 30), "v4 got no vote")
c.must("validator", "remove", "v3", "--yes")
grow(c)  # since v2 is down
need(wait(lambda: v3.status().get("phase") == "removed", 30), "v3 was not removed")
v3.stop(signal.SIGTERM)
shutil.rmtree(v3.data)
for v in v1, v2, v4:
    v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in (v1, v2, v4)})
paid = c.write(b"paid after the replacement", among=[v1, v4])
need(paid["outcome"] == "committed", "the cluster took no write")

for v in v1, v2, v3, v4:
    v.alive() and v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
snapshot.roll_back()
for v in [v1, v2] + [v3] * ("--control" not in sys.argv):
    v.start()
later = c.write(b"paid later", among=[v1, v2], seconds=15)
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']}, both in epoch {v1.call('/v1/info')[1].get('epoch')}")
finish(f"the later write was {later['outcome']}")
