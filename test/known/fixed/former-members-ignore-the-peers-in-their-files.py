"""Three validators grow to seven, and every weir.yaml lists all seven. After a power cut, the first three start on snapshots of their data disks from
before that, ahead of the other four. Three of seven are a minority, and their own files name the rest, so they must wait.

With --control they start on their newest folders."""
from lab import *

c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(10)
snapshots = []
for v in c:
    v.stop(signal.SIGTERM)
    snapshots.append(Snapshot(v.data))
    v.start()
    need(wait(v.ready, 20) and c.whole(), f"{v.name} did not come back")

for name in "v4", "v5", "v6", "v7":
    v = Validator(c, name, next(ports))
    c.must("init", "--dir", c.folder, "--add", f"{name}=127.0.0.1:{v.port}")
    c.append(v)
    v.configure(runtime_dir=f"/dev/shm/{name}")
    v.start()
    c.must("validator", "add", name, f"127.0.0.1:{v.port + 2}")
    grow(c)
    need(c.whole(), f"{name} got no vote")
paid = c.write(b"paid by seven")
need(paid["outcome"] == "committed", "the grown cluster took no write")

for v in c:
    v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in c})
    v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
for v, snapshot in zip(c, snapshots):
    "--control" in sys.argv or snapshot.roll_back()
    v.start()
later = c.write(b"paid later", among=c[:3], seconds=10)
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']} of epoch 1")
finish(f"the later write was {later['outcome']}")
