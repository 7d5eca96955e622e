"""After a salvage with --accept-doubles that has lost trimmed IDs, a UUIDv7 dated a day after the salvage commits twice.
No lookup may call it unpaid either, and the gateway must be able to go on.

With --control it is dated a minute ahead.
"""
from lab import *

ahead_ms = 60_000 if "--control" in sys.argv else 86_400_000
cluster = Cluster(3).found()
id = uuid.UUID(int=new_id().int + (ahead_ms << 80))
first = cluster.write(b"pay 12.50", id)
need(first["outcome"] == "committed", f"the write got {first}")
cluster.fill(20)
backup = ROOT / "backup"
cluster.must("backup", backup)
oldest = min(f for f in (backup / "records").rglob("*") if f.is_file())
cluster.fill(5)
cluster.must("trim", "--through", 21, "--yes")
cluster.must("backup", backup)

oldest.unlink()
restore(cluster, backup, "--salvage", "--accept-doubles")
again = cluster.write(b"pay 12.50", id)
want(again["outcome"] != "committed" or again["position"] == first["position"],
     f"the UUIDv7 that committed at position {first['position']}, which the salvage did not undo, committed again at {again.get('position')}")
for v in cluster:
    code, answer = v.call(f"/v1/lookup?gateway=shop&id={id}")
    want(code == 410, f"a lookup of that ID got {code} {answer}")
cluster.must("backup", ROOT / "later-backup")
lookup = cluster.weir("read", "--backup", ROOT / "later-backup", "--gateway", "shop", "--id", id)
want("too_old" in lookup.stderr, f"a lookup in the next backup said {lookup.stderr}")
for step_ms in -5000, 5000:
    new = cluster.write(b"new", uuid.UUID(int=id.int + (step_ms << 80)))
    want(new["outcome"] == "committed", f"a new ID that is dated {step_ms} ms from the lost one got {new.get('reason')}")
finish(f"the retry got {again.get('reason')}")
