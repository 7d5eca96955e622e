"""The disks fill during a rush, and then the load ends. Once the remembered IDs expire there is room again, so writes must resume (R19, C19, F7).
--control: the rush ends before the disks fill.
--lag: one follower's disk is slow for 10 to 14 s before they fill, so the others have kept log for it.
--merged: more records stay, and the IDs expire only once their files have been merged, which leaves one that those records need too.
--trim: there is no retention, and the operator follows the runbook with `weir trim`, after which writes must resume within 60 s."""
import types

from rush import *

MIB, TRIM, MERGED = 1 << 20, "--trim" in sys.argv, "--merged" in sys.argv
c = Cluster(3, lab={})
for v in c:  # small files only keep the test short
    v.data = small_disk(ROOT / v.name, 550) / "data"
    v.configure(data=str(v.data), lab={"journal": str(ROOT / f"{v.name}.journal"), "segment_bytes": (64 if TRIM else 2) * MIB, "sync": "5ms", "mib_per_s": 4})
need(c.found("--signatures", "synthetic").whole(), "the cluster did not become whole")
key, sha = public_bytes(c.secret), lambda data: hashlib.sha256(data).digest()
c.secret = types.SimpleNamespace(sign=lambda text: (half := sha(key + sha(text))) + sha(key + half))
c.fill(1)
TRIM or c.must("retention", "--max-bytes", "12MiB" if MERGED else "2MiB", "--yes")
flow = lambda: c.leader().status().get("flow", {})
storage = lambda v: wait(v.status, 10)["storage"]
commits = lambda: c[0].write()["outcome"] == "committed"

rush = Rush(c, [dict(name="g", mode="obey", count=20, batch=250, size=8, window=3, to=400)])
need(wait(lambda: c[0].status().get("last_position", 0) > (1_200_000 if TRIM else 1_000_000 if MERGED else 900_000), 300, 1), "the rush made too few IDs")
if "--control" in sys.argv:
    rush.process.kill()
    need(wait(lambda: commits() and not flow().get("over_capacity"), 60), "the rush did not end")
    time.sleep(5)
else:
    need(wait(lambda: flow().get("over_capacity"), 30), "the load is no rush")
if "--lag" in sys.argv:
    slow = random.choice([v for v in c if v is not c.leader()])
    slow.faults(sync_micros=5000, mib_per_s=0.2)
    time.sleep(random.uniform(10, 14))
    slow.faults(sync_micros=5000, mib_per_s=4)
# Trims that are due still free tens of MiB at once, and must not lift a disk over the mark of 256 MiB for a moment.
filler = Filler([v.data.parent for v in c], 160)
need(wait(lambda: flow().get("stopped") == "no_space", 10), "the disks did not count as full")
rush.process.kill()
rush.polling = False
if MERGED:
    await_rest(c)
time.sleep(5)
need(not commits(), "the disks are not full")
filler.leave(248)  # 8 MiB past the mark
filler.stop()

if TRIM:
    c.must("trim", "--through", 1_100_000, "--yes")
    began = time.monotonic()
    resumed = wait(commits, 240, 1)
    took = f"writes {'resumed' if resumed else 'had not resumed'} {time.monotonic() - began:.0f} s after the trim of an idle cluster"
    want(time.monotonic() - began < 60, took)
    finish(took)
before = storage(c[0])["index_bytes"]
c.must("retention", "--remember-ids", "5s", "--yes")
began = time.monotonic()
want(wait(lambda: storage(c[0])["index_bytes"] < before / 2 and commits(), 90, 1), f"90 s after the load ended and --remember-ids became 5s, writes still get {flow().get('stopped')}; the idle cluster says over_capacity={flow().get('over_capacity')}, "
     f"and the IDs take {storage(c[0])['index_bytes'] // MIB} MiB, from {before // MIB}")
finish(f"writes resumed after {time.monotonic() - began:.0f} s; the IDs take {storage(c[0])['index_bytes'] // MIB} MiB, from {before // MIB}")
