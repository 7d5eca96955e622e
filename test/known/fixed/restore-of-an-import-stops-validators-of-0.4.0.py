"""A cluster is lost early in its upgrade from 0.4.0, after its backup was imported into an archive as the changelog's first step says. That archive is restored.
The log is still at level 3, so validators of 0.4.0 may join once the keys are confirmed. They exit at every start instead, and the cluster never takes a write.

With --control the backup itself is restored. With --old the new release is 0.5.0."""
from lab import *
import cluster as library

library.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
cluster.fill(20)
backup, location = ROOT / "backup", f"file://{ROOT}/vault"
cluster.must("backup", backup)
library.WEIR = NEW = WEIR_0_5_0 if "--old" in sys.argv else WEIR
(ROOT / "vault").mkdir()
cluster.must("archive", "import", backup, location, "--no-encryption")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)

cluster.must("restore", backup if "--control" in sys.argv else location, "--config", cluster[0].config, "--confirm-keys", "--confirm-members",
             "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest())
cluster[0].start()
library.WEIR = WEIR_0_4_0
for v in cluster[1:]:
    v.start()
need(wait(lambda: cluster[0].call("/v1/info")[1].get("epoch"), 30), "v1 did not start")
cluster.epoch = cluster[0].call("/v1/info")[1]["epoch"]
for _ in range(2):  # as a supervisor would
    wait(lambda: not any(v.alive() for v in cluster[1:]), 12)
    exits = [f"{v.name} exited with {v.last_words()!r}" for v in cluster if not v.alive()]
    for v in cluster:
        v.alive() or v.start()
answer, level = cluster.write(), cluster[0].status()["format"]["level"]
need(level == 3, f"the log is at level {level}")
want(not exits and answer["outcome"] == "committed", f"at level 3, {', '.join(exits)}, and a write gets {answer.get('reason', answer['outcome'])}")
finish("the validators of 0.4.0 joined, and a write committed")
