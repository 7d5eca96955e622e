"""A key is revoked after the last backup. After a restore it must not write, even if the operator does not name it.

With --control the restore is given --revoke.
"""
from lab import *

cluster = Cluster(3).found()
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
cluster.must("gateway", "revoke", "shop")
need(cluster.write()["outcome"] == "invalid", "the revocation did not take effect")
restore(cluster, ROOT / "backup", *["--revoke", "shop"] * ("--control" in sys.argv))
written = cluster.write(b"under a revoked key")
want(written["outcome"] != "committed", f"the revoked key wrote position {written.get('position')}")
finish("the key does not work after the restore")
