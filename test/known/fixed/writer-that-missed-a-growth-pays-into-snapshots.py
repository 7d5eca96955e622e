"""An outbox is stopped while three validators grow to seven, with no archive. After a power cut, the first three start on snapshots from before that,
configurations included, ahead of the other four. Three of seven are a minority, so whatever the outbox then calls committed must be in the log.

With --control they start on their newest folders."""
from lab import *

c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
c.found()
need(c.whole(), "the cluster did not become whole")
box = Outbox(c, *(f"--endpoint={v.url}" for v in c))
need(box.start() and box.put("before", query="?wait=20s", timeout=25)[0] == 200, "the outbox paid nothing")
box.stop(signal.SIGTERM)
first, snapshots = c[:], []
for v in first:
    v.stop(signal.SIGTERM)
    snapshots.append((Snapshot(v.data), v.config.read_text()))
    v.start()
    need(wait(v.ready, 20) and c.whole(), f"{v.name} did not come back")
c.fill(5)

for name in "v4", "v5", "v6", "v7":
    v = Validator(c, name, next(ports))
    c.must("init", "--dir", c.folder, "--add", f"{name}=127.0.0.1:{v.port}")
    c.append(v)
    v.configure(runtime_dir=f"/dev/shm/{name}")
    v.start()
    c.must("validator", "add", name, f"127.0.0.1:{v.port + 2}")
grow(c)
need(c.whole(), "the newcomers got no votes")

for v in c:
    v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
for v, (snapshot, config) in zip(first, snapshots):
    if "--control" not in sys.argv:
        snapshot.roll_back()
        v.config.write_text(config)
    v.start()
need(box.start(), "the outbox did not start again")
early = box.put("later", query="?wait=15s", timeout=20)[0]

for v in first:
    v.stop()
    shutil.rmtree(v.data)
for v in c:
    v.start()
need(c.whole(60), "the seven did not come back")
need(box.put("last", query="?wait=60s", timeout=65)[0] == 200, "the outbox did not go on")
count = times_in_log(c)["later"]
want(count == 1, f"the outbox answered {early} and still says {box.get('later').get('state')}, and the log holds that transfer {count} times")
finish("the transfer is in the log once")
