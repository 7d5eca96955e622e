"""Three validators grow to seven, with no archive. After a power cut, the first three start on snapshots from before that, configurations included,
ahead of the other four. Three of seven are a minority, so no write may be erased.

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
want(not c.whole(10), "seven vote in the epoch of the three")
box = Outbox(c, *(f"--endpoint={v.url}" for v in c[:3]))
need(box.start() and box.put("before", query="?wait=20s", timeout=25)[0] == 200, "the outbox paid nothing")
c.must("validator", "grow", "--yes")
need(c.whole(), "the newcomers got no votes")
c.epoch = c[0].call("/v1/info")[1]["epoch"]
want(box.put("after", query="?wait=5s", timeout=10)[0] == 200, "the outbox did not go on by itself")
paid = c.write(b"paid by seven")
need(paid["outcome"] == "committed", "the grown cluster took no write")

for v in c:
    v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in (c[:3] if v in c[:3] else c)})
    v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
for v, snapshot in zip(c, snapshots):
    "--control" in sys.argv or snapshot.roll_back()
    v.start()
later = c.write(b"paid later", among=c[:3], seconds=10)
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']} of one epoch")
want(box.put("later", query="?wait=10s", timeout=15)[0] != 200, "the outbox paid into the three")
finish(f"the later write was {later['outcome']}")
