"""After a salvage with --accept-doubles that has lost trimmed IDs, a UUIDv7 dated a day after the salvage commits twice.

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
finish(f"the retry got {again.get('reason')}")
