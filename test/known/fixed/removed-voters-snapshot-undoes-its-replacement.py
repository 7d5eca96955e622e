"""v4 replaces v3 as the runbook says, while v2 is down, and each member's `peers` is then v1, v2 and v4. After a power cut v1 and the removed v3 return on
snapshots from before v4's vote, v2 as it was, and v4 is still down. Only one of the three members has lost data, and the guarantees say that one absent
member is waited for if a voter is gone from `peers`. So no acknowledged write may be lost.

--control  the same snapshots, but v1's is the later, so that v1 has the best log and would have to be the candidate"""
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
set_peers = lambda *members: [v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in members}) for v in members]
votes = lambda v: wait(lambda: v.ready() and v.status().get("phase") in ("follower", "leader"), 30)
c.must("validator", "add", "v4", f"127.0.0.1:{v4.port + 2}")
set_peers(v1, v2, v3, v4)
time.sleep(2)


def take_snapshot(v):
    v.stop(signal.SIGTERM)
    snapshot = Snapshot(v.data)
    v.start()
    need(votes(v), f"{v.name} did not come back")
    return snapshot


earlier, later = (v3, v1) if "--control" in sys.argv else (v1, v3)
snapshots = [take_snapshot(earlier)]
v2.stop(signal.SIGTERM)
need(c.write(among=[v1, v3])["outcome"] == "committed", "the cluster took no write")
snapshots.append(take_snapshot(later))
v4.start()
need(votes(v4), "v4 got no vote")
c.must("validator", "remove", "v3", "--yes")
grow(c)  # since v2 is down
need(wait(lambda: v3.status().get("phase") == "removed", 30), "v3 was not removed")
set_peers(v1, v2, v4)
paid = c.write(b"paid after the replacement", among=[v1, v4])
need(paid["outcome"] == "committed", "the cluster took no write")

for v in v1, v2, v3, v4:
    v.alive() and v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
for snapshot in snapshots:
    snapshot.roll_back()
for v in v1, v2, v3:
    v.start()
later = c.write(b"paid later", among=[v1, v2], seconds=15)
print("v1 says:", v1.status().get("waiting") or v1.status().get("phase"))
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']}, both in epoch {v1.call('/v1/info')[1].get('epoch')}")
finish(f"the later write was {later['outcome']}")
