"""While a revocation's answer waits for a majority of all validators, nothing else confirms it (B1; runbook, Rejoining after a recovery).

Three of five have rejoined after a restore, and a follower stops. With --control nobody revokes.
"""
from lab import *

cluster = Cluster(5).found()
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
cluster.must("restore", ROOT / "backup", "--config", cluster[0].config)
for v in cluster[:3]:
    v.start()
need(cluster.write(among=cluster[:3], seconds=30)["outcome"] == "committed", "three of five took no write")
leader = cluster.leader(cluster[:3])
time.sleep(1)  # until each has heard that the others applied that write
next(v for v in cluster[:3] if v is not leader).stop()
if "--control" not in sys.argv:
    need(run(cluster, ["timeout", "4"], "gateway", "revoke", "shop", "--endpoint", leader.url).returncode, "two of five confirmed the revocation")
listed = run(cluster, ["timeout", "4"], "gateway", "list", "--endpoint", leader.url)
want("revoked" not in listed.stdout, "`weir gateway list` shows a revocation that two of five hold")
need(listed.returncode == 0 or "--control" not in sys.argv, listed.stderr)
finish("nothing told of it")
