"""All three folders are moved and vouched for, and the copies are old ones, from before the upgrade from 0.6.0 was complete.
They must not give acknowledged positions out again in the same epoch, nor let a reader's cursor pass the new records.

With --control the copies are as old, but from after the upgrade."""
import hashlib

import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
need(c.found().whole(), "the cluster did not become whole")
c.fill(3)
library.WEIR = WEIR


def restart_in_turn(copy):
    for v in c:
        v.stop(signal.SIGTERM)
        copy and shutil.copytree(v.data, v.folder / "copy")
        v.start()
        need(wait(v.ready, 20) and c.whole(), f"{v.name} did not come back")


restart_in_turn(copy="--control" not in sys.argv)
need(wait(lambda: c.weir("upgrade", "finish").returncode == 0, 30, 0.5), "the log was not upgraded")
restart_in_turn(copy="--control" in sys.argv)
paid = c.write(b"paid")
need(paid["outcome"] == "committed", "a write failed")
cursor = records(c)[-1]["cursor"]

for v in c:
    v.stop()
for v in c:  # to new hosts
    for folder in v.data, f"{v.data}-host", f"/dev/shm/{v.name}":
        shutil.rmtree(folder, ignore_errors=True)
    (v.folder / "copy").rename(v.data)
    c.must("vouch", "--config", v.config, "--yes")
for v in c:
    v.start()
waits = lambda: "`weir vouch --members v1,v2,v3`" in (c[0].status().get("waiting") or "")  # with no --without, so all three have started
vouch = lambda: c.weir("vouch", "--config", c[0].config, "--members", "v1,v2,v3", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest())
need(wait(lambda: c[0].ready() or waits() and vouch().returncode == 0, 60), f"the moved cluster neither went on nor took the vouch that it advises: {c[0].status()}")
need(c.whole(), "the moved cluster did not become whole")
later = c.write(b"later", seconds=5)
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']}, both in epoch 1")
code, answer = wait(lambda: (a := c[0].call("/v1/records?cursor=" + cursor))[0] in (200, 409) and a, 20) or (0, {})
want(code != 200, "the cursor of the lost record goes on with no error")
finish(f"the writer got {later.get('reason')}, and the reader {answer.get('reason')}")
