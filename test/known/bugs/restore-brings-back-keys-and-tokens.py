"""A key is revoked and an admin token is removed after the last backup. After a restore, neither may work before the operator can repeat that.

With --control the backup is taken after the revocation.
"""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(5)
token = cluster.must("token", "add", "leaver", "--role", "admin").split()[0]
cluster.must("backup", ROOT / "backup")
cluster.must("gateway", "revoke", "shop")
cluster.must("token", "remove", "leaver")
leaver = lambda *words: subprocess.run([WEIR, *words], env=cluster.env | {"WEIR_TOKEN": token}, input="", capture_output=True, text=True)
need(cluster.write()["outcome"] == "invalid" and leaver("read").returncode == 7, "the revocations did not take effect")
control and cluster.must("backup", ROOT / "backup")

restore(cluster, ROOT / "backup")
written, read, added = cluster.write(b"under a revoked key"), leaver("read"), leaver("token", "add", "spare", "--role", "admin")
if added.returncode == 0:  # the operator now repeats both, as the manual says
    cluster.must("gateway", "revoke", "shop")
    cluster.must("token", "remove", "leaver")
    token = added.stdout.split()[0]
want(written["outcome"] != "committed", f"the revoked key wrote position {written.get('position')}")
want(read.returncode, f"the removed token read {len(read.stdout.splitlines())} records")
want(added.returncode or leaver("read").returncode, "it also made an admin token that outlasts the repeated removal")
finish("neither the key nor the token works after the restore")
