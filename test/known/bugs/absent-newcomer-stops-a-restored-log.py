"""Two voters of three take writes, whoever else is listed and has no vote yet (B8, M1), also in a log that 0.3.0 once restored.

All three rejoined on 0.3.0. A fourth is added and not started, the three are upgraded, the backup's timer runs 260 times,
and one voter stops. With --control the fourth is added after the upgrade.
"""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
tool(WEIR_0_3_0, "restore", ROOT / "backup", "--config", cluster[0].config)
for v in cluster:
    v.start("sh", "-c", f'exec {WEIR_0_3_0} "$@"')  # the new program's path becomes $0
need(wait(lambda: cluster[0].status().get("voters") == 3, 30) and cluster.whole(), "three did not come to vote")
control or cluster.must("validator", "add", "v4", "127.0.0.1:24903")
for v in cluster:
    v.stop(signal.SIGTERM)
for v in cluster:
    v.start()
need(wait(lambda: all(v.ready() for v in cluster), 30), "the upgraded validators did not come up")
control and cluster.must("validator", "add", "v4", "127.0.0.1:24903")
for _ in range(260):
    cluster.must("backup", ROOT / "second")
cluster.fill(5)
cluster[2].stop()
written = cluster.write(among=cluster[:2], seconds=15)
want(written["outcome"] == "committed", f"two voters of three took no write in 15 s: {written.get('reason')}")
finish("two voters of three take writes")
