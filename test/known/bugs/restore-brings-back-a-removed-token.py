"""A token that was removed after the backup must not work after a restore (S4).

The backup knows only `founder`, which is then replaced by `ops`. The restore runs with no token at hand, and asks nothing.
    --same-name   `ledger` leaks, and is removed and made again under its name. The operator keeps it, since it is still in use
    --control     with either: the backup is made after the change
"""
from lab import *

control, same = "--control" in sys.argv, "--same-name" in sys.argv
cluster = Cluster(3).found()
cluster.fill(5)
add = lambda name, role: max(cluster.must("token", "add", name, "--role", role).split(), key=len)
old = add("ledger", "read") if same else cluster.token
cluster.must("backup", ROOT / "backup")
if same:
    cluster.must("token", "remove", "ledger")
    add("ledger", "read")
else:
    cluster.env["WEIR_TOKEN"] = cluster.token = add("ops", "admin")
    cluster.must("token", "remove", "founder")
control and cluster.must("backup", ROOT / "backup")
cluster.token = old
need(cluster[0].call("/v1/records")[0] == 401, "the removal did not take effect")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
cluster.env["WEIR_TOKEN"] = ""
cluster.must("restore", ROOT / "backup", "--config", cluster[0].config, *["--keep-tokens", "founder,ledger"] * same)
for v in cluster:
    v.start()
need(cluster.write(b"after the restore")["outcome"] == "committed", "the restored cluster takes no writes")
want(cluster[0].call("/v1/records?min_position=6")[0] == 401, "the removed token reads a record that committed after the restore")
finish("the removed token does not work")
