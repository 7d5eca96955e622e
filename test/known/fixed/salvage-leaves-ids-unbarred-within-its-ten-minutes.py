"""A gateway's clock is about ten minutes fast, so its lost IDs are dated on both sides of ten minutes after the salvage. The manual says that only those
beyond could commit twice. None of them is barred, and one that is dated under nine minutes ahead commits again.

With --control none is dated beyond the ten minutes.
"""
from lab import *

cluster = Cluster(3).found()
ids = [uuid.UUID(int=new_id().int + (seconds * 1000 << 80)) for seconds in range(480, 590 if "--control" in sys.argv else 660, 2)]
ids += [uuid.UUID(int=new_id().int + (seconds * 1000 << 80)) for seconds in range(660, 0 if "--control" in sys.argv else 1100, 10)]
first = [cluster.write(b"pay 12.50", id) for id in ids][20]
need(first["outcome"] == "committed", f"the write got {first}")
backup = ROOT / "backup"
cluster.must("backup", backup)
oldest = min(f for f in (backup / "records").rglob("*") if f.is_file())
cluster.fill(5)
cluster.must("trim", "--through", len(ids), "--yes")
cluster.must("backup", backup)

oldest.unlink()
print(cluster.must("restore", backup, "--salvage", "--accept-doubles", "--drill", ROOT / "drill"))
restore(cluster, backup, "--salvage", "--accept-doubles")
again = cluster.write(b"pay 12.50", first["id"])
want(again["outcome"] != "committed" or again["position"] == first["position"],
     f"a UUIDv7 dated 520 s ahead committed at position {first['position']}, and again at {again.get('position')}")
finish(f"the retry got {again.get('reason')}")
