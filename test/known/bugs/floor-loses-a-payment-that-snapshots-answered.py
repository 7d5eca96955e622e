"""Three of seven validators go back to snapshots from before a growth, and answer an outbox of a gateway with a deadline. Before that outbox meets
the true log, another has a sale of the same time expire there. The floor covers the first payment too, so it turns `lost` and is never paid.

With --control no other sale expires."""
import datetime

import outbox
from lab import *


def now():
    """Dates the requests that follow."""
    outbox.CREATED = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    return outbox.CREATED


c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
c.found()
need(c.whole(), "the cluster did not become whole")
c.must("gateway", "deadline", "shop", "5s")
box = Outbox(c, *(f"--endpoint={v.url}" for v in c))
need(box.start(), "the outbox did not start")
need(wait(lambda: now() and box.put(f"first-{time.time_ns()}", query="?wait=9s")[0] == 200, 90, 1), "the outbox paid nothing")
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
    snapshot.roll_back()
    v.config.write_text(config)
    v.start()
need(box.start(), "the outbox did not start again")
need(wait(lambda: all(v.ready() for v in first), 40), "the snapshots did not go on")
time.sleep(3)
created = now()
early = box.put("later", query="?wait=15s", timeout=20)[0]
need_pace(early == 200, f"the snapshots answered {early}")
box.stop(signal.SIGTERM)
time.sleep(6)

for v in first:
    v.stop()
    shutil.rmtree(v.data)
for v in c:
    v.start()
need(c.whole(60), "the seven did not come back")
if "--control" not in sys.argv:
    other = Outbox(c, name="other")
    need(other.start(), "the other outbox did not start")
    need(wait(lambda: other.status().get("deadline_ms"), 60), "the other outbox did not hear of the deadline")
    need(wait(lambda: other.put("overdue", query="?wait=9s")[1].get("reason") == "expired", 90, 1), "the other sale did not expire")
need(box.start(), "the outbox did not start again")
need(wait(lambda: now() and box.put(f"last-{time.time_ns()}", query="?wait=9s")[0] == 200, 90, 1), "the outbox did not go on")
outbox.CREATED = created
time.sleep(3)
box.put("later", query="?wait=8s")  # as the status advises
count = times_in_log(c)["later"]
want(count == 1, f"the outbox answered {early} and still says {box.get('later').get('state')}, and the log holds that transfer {count} times")
finish("the transfer is in the log once")
