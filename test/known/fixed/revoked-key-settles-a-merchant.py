"""A merchant's key leaks, and is revoked. Its outbox has yet to reach the cluster, so `weir status --unsettled` names the merchant.
Then somebody starts an empty outbox with the revoked key. The status must still name the merchant.

With --control nobody uses the revoked key."""
from lab import *

cluster = Cluster(1).found()
cluster.must("gateway", "revoke", "shop")
deadline = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 240))
need(wait(lambda: "shop" in cluster.weir("status", "--unsettled", deadline).stdout, 10), "the status did not name the merchant at first")
if "--control" not in sys.argv:
    Outbox(cluster).start()
time.sleep(5)
said = cluster.must("status", "--unsettled", deadline)
want("shop" in said, f"on the word of a revoked key, the status says: {said}")
finish(f"the status says: {said}")
