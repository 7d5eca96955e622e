"""Snapshots from before a growth pay two of an outbox's sales, and tell `weir write` that a job of the same gateway, dated between them, has expired.
In the true log the outbox has its two sales exempted. Their times are joined, so the job's payment is exempt too, and a repeat of the job pays it.
Before there were exemptions, that repeat got `expired` again. The manual warns against repeating an expired job only after a restore.

With --control the job is dated after both sales."""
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
pay = lambda name: need(wait(lambda: now() and box.put(f"{name}-{time.time_ns()}", query="?wait=9s")[0] == 200, 90, 1), f"the outbox paid no {name} sale")
pay("second")
created = now()
pay("third")
if "--control" in sys.argv:
    created = now()
box.stop(signal.SIGTERM)
overdue_at = time.time() + 6
wait(lambda: time.time() > overdue_at, 10)
job = lambda: c.weir("write", "--job", "refund", "--created", created, "pay 12.50", *(f"--endpoint={v.url}" for v in first))
need_pace("expired" in (told := job().stderr), f"the snapshots did not expire the job: {told}")

for v in first:
    v.stop()
    shutil.rmtree(v.data)
for v in c:
    v.start()
need(c.whole(60), "the seven did not come back")
need(box.start(), "the outbox did not start again")
pay("last")
need(box.drained(120), "the outbox did not settle its sales")
repeat = job()
want(not times_in_log(c)["pay 12.50"], f"the job had expired, and its repeat paid it and exited with {repeat.returncode} {repeat.stderr}")
finish(f"the repeat said: {repeat.stderr}")
