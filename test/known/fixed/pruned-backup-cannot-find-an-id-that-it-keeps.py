"""A pruned backup keeps the IDs of its deleted records, with their positions. A lookup in it must say that such a write has committed.

With --control the backup is not pruned."""
from lab import *

cluster = Cluster(3, lab={"segment_bytes": 4096}).found()  # so that a small trim deletes files
cluster.fill(6, 500)
paid = cluster.write(b"pay 12.50")
cluster.fill(60, 500)
cluster.must("backup", ROOT / "backup")
cluster.fill(60, 500)
cluster.must("backup", ROOT / "backup")
cluster.must("trim", "--through", 127, "--yes")
cluster.fill(20, 500)
time.sleep(3)
cluster.must("backup", ROOT / "backup", *[] if "--control" in sys.argv else ["--prune"])
look = lambda id: cluster.weir("read", "--backup", ROOT / "backup", "--gateway", "shop", "--id", id, "--json")
found, absent = look(paid["id"]), look(never := uuid.UUID(int=paid["id"].int ^ 1))
said = lambda done, id: (done.returncode, (done.stdout + done.stderr).replace(str(id), "ID").strip())
print(said(found, paid["id"]), said(absent, never))
restore(cluster, ROOT / "backup")
again = cluster.write(b"pay 12.50", paid["id"])
need(again.get("position") == paid["position"], f"the backup did not keep the ID: {again}")
want(said(found, paid["id"]) != said(absent, never), f"the backup knows that the write is at position {paid['position']}, but answers as for one that never committed: {said(found, paid['id'])}")
finish("the backup tells the paid write from the unpaid one")
