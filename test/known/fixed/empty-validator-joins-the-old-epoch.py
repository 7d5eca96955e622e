"""v1 is recovered by force. v3 comes back on its old folder, and meets v1. While v1 is paused for three seconds, v2 starts empty.
It must not copy the epoch that the recovery ended.

With --control v3 stays down until v1 goes on."""
from lab import *

cluster = Cluster(3).found()
cluster.fill(20)
recovered, empty, old = cluster
need(cluster.whole(), "the cluster did not come up")
for v in cluster:
    v.stop(signal.SIGTERM)
cluster.must("recover", "--config", recovered.config, "--yes", "--confirm-keys", "--confirm-members", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest())
shutil.rmtree(empty.data)
recovered.start()
need(wait(lambda: recovered.status().get("phase") == "leader", 20), "the recovered validator does not lead")
cluster.epoch = recovered.status()["epoch"]
if "--control" not in sys.argv:
    old.start()
    need(wait(lambda: f"v1 is in epoch {cluster.epoch}" in json.dumps(old.status()), 20), "the old folder did not meet the recovered one")
recovered.process.send_signal(signal.SIGSTOP)
empty.start()
time.sleep(3)
recovered.process.send_signal(signal.SIGCONT)
old.alive() or old.start()
time.sleep(5)

status = empty.status()
need(status, "v2 gives no status")
want(status.get("epoch") != 1, f"the empty validator has copied the epoch that the recovery ended, and says: {status.get('waiting')}")
finish(f"the empty validator is in epoch {status.get('epoch', 0)}")
