"""Two voters of three take writes, whoever else is listed and has no vote yet (B8, M1), also in a log that 0.3.0 once restored.

All three rejoined. A fourth is added and not started, the backup's timer runs 260 times, and one voter stops.
    --replica   the fourth is a replica that is down, and is then to become a voter; there are no backups
    --control   with either: this release restores the log
"""
from lab import *

restorer = WEIR if "--control" in sys.argv else WEIR_0_3_0
replica = "--replica" in sys.argv
cluster = Cluster(3).found()
cluster.fill(5)
replica and cluster.must("validator", "add", "v4", "127.0.0.1:24903", "--replica")
cluster.must("backup", ROOT / "backup")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
tool(restorer, "restore", ROOT / "backup", "--config", cluster[0].config)
for v in cluster:
    v.start()
need(wait(lambda: cluster[0].status().get("voters") == 3, 30), "three did not come to vote")
cluster.must("validator", "add", "v4", "127.0.0.1:24903", *["--replica=false"] * replica)
for _ in range(0 if replica else 260):
    cluster.must("backup", ROOT / "second")
cluster.fill(5)
cluster[2].stop()
written = cluster.write(among=cluster[:2], seconds=15)
want(written["outcome"] == "committed", f"two voters of three took no write in 15 s: {written.get('reason')}")
finish("two voters of three take writes")
