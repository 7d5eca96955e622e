"""Three of seven go back to snapshots from before the upgrade from 0.6.0 and a growth, and serve a reader that was stopped through it.
Below level 6 a cursor names no stretch, so the true log believes it. The reader skips one payment, and gets another twice.

With --control the snapshots are from after the upgrade."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
c.found()
need(c.whole(), "the cluster did not become whole")
library.WEIR = WEIR
for v in c:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(v.ready, 20) and c.whole(), f"{v.name} was not upgraded")
finish_upgrade = lambda: need(wait(lambda: c.weir("upgrade", "finish").returncode == 0, 30, 0.5), "the log was not upgraded")
"--control" in sys.argv and finish_upgrade()
box = Outbox(c, *(f"--endpoint={v.url}" for v in c))
need(box.start() and box.put("before", query="?wait=20s", timeout=25)[0] == 200, "the outbox paid nothing")
box.stop(signal.SIGTERM)
books = []


def read_on():
    """As the manual's reader does. Whether it was let go on."""
    done = c.weir("read", "--json", *(["--cursor", books[-1]["cursor"]] if books else []), timeout=120)
    books.extend(map(json.loads, done.stdout.splitlines()))
    return done.returncode == 0


need(read_on(), "the reader got nothing")
first, snapshots = c[:], []
for v in first:
    v.stop(signal.SIGTERM)
    snapshots.append((Snapshot(v.data), v.config.read_text()))
    v.start()
    need(wait(v.ready, 20) and c.whole(), f"{v.name} did not come back")
finish_upgrade()
for i in range(5):
    need(c.write(b"true-%d" % i)["outcome"] == "committed", "a write failed")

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
early = box.put("later", query="?wait=15s", timeout=20)[0]
early == 200 and read_on()

for v in first:
    v.stop()
    shutil.rmtree(v.data)
for v in c:
    v.start()
need(c.whole(60), "the seven did not come back")
need(box.put("last", query="?wait=60s", timeout=65)[0] == 200, "the outbox did not go on")
if not read_on():
    finish("the reader was stopped")
got = [base64.b64decode(r["payload"]).decode() for r in books]
true = [r["payload"].decode() for r in records(c)]
want(got == true, f"with no error, the reader got {got}, and the log holds {true}")
finish("the reader has the log's records")
