"""Remembered IDs have nearly filled the disks, so there is no room to merge their files. Then the disks fill, with no rush.
Once the IDs expire there is room again, so writes must resume (R19, C19).
--control: the disks have room until the merge is done, and then fill just as far."""
import types

from rush import *

MIB, SPAN, FULL = 1 << 20, 480_000, 136
c = Cluster(3, lab={})
for v in c:  # small files, a shorter span and a low bound only keep the test short
    v.data = small_disk(ROOT / v.name, 1400) / "data"
    v.configure(data=str(v.data), lab={"journal": str(ROOT / f"{v.name}.journal"), "segment_bytes": 8 * MIB, "index_span": SPAN})
need(c.found("--signatures", "synthetic").whole(), "the cluster did not become whole")
key, sha = public_bytes(c.secret), lambda data: hashlib.sha256(data).digest()
c.secret = types.SimpleNamespace(sign=lambda text: (half := sha(key + sha(text))) + sha(key + half))
c.fill(1)
c.must("bound", "--max-backlog-bytes", "8MiB")
c.must("retention", "--max-bytes", "16MiB", "--yes")
flow = lambda: c.leader().status().get("flow", {})
storage = lambda v: wait(v.status, 10)["storage"]
commits = lambda: c[0].write()["outcome"] == "committed"

rush = Rush(c, [dict(name="g", mode="obey", count=20, batch=1000, size=8, window=3, rate=10000, to=420)])
written = lambda: c[0].status().get("last_position", 0)
need(wait(lambda: written() > 14 * SPAN, 380, 0.2), "too few writes committed")
if "--control" not in sys.argv:
    for v in c:
        leave_free(v.data.parent, FULL + 60)
need(wait(lambda: written() > 16.5 * SPAN, 60, 0.2), "too few writes committed")
rush.process.kill()
rush.polling = False
need(wait(lambda: commits() and not flow().get("over_capacity"), 60), "the rush did not end")
await_rest(c)
for v in c:
    leave_free(v.data.parent, FULL - 20)
need(wait(lambda: flow().get("stopped") == "no_space", 10) and not flow().get("over_capacity"), "the disks did not count as full")

before = storage(c[0])["index_bytes"]
c.must("retention", "--remember-ids", "5s", "--yes")
began = time.monotonic()
want(wait(commits, 70, 1), f"70 s after --remember-ids became 5s, writes still get {flow().get('stopped')} for want of 20 MiB, "
     f"and the IDs take {storage(c[0])['index_bytes'] // MIB} MiB, from {before // MIB}")
finish(f"writes resumed after {time.monotonic() - began:.0f} s; the IDs take {storage(c[0])['index_bytes'] // MIB} MiB, from {before // MIB}")
