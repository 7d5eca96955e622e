"""A validator is removed after a backup, and keeps its certificate. Once that backup is restored, it must get no records.
With --control the backup is taken after the removal."""
from lab import *

cluster, backup = Cluster(4).found(), ROOT / "backup"
need(cluster.whole(), "the cluster did not come up")
cluster.fill(5)
cluster.must("backup", backup)
removed = cluster.pop()
cluster.must("validator", "remove", removed.name)
need(wait(lambda: len(cluster[0].status().get("validators", [])) == 3, 30), "the validator was not removed")
removed.alive() and removed.stop()
shutil.rmtree(removed.data)
"--control" in sys.argv and cluster.must("backup", backup)
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
cluster.must("restore", backup, "--config", cluster[0].config, "--confirm-keys", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest())
for v in *cluster, removed:
    v.start()
cluster.leader(seconds=30)
want(not wait(lambda: removed.status().get("last_position", 0) >= 5, 15), f"{removed.name} was removed, and has copied the restored log")
finish("the removed validator got no records")
