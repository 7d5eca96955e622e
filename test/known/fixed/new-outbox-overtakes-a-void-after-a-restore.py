"""A new outbox that has yet to reach the cluster takes a transfer, which is cancelled at the other with 200. An earlier backup is restored.
Both run with default settings, and both reach the restored cluster. The cancelled transfer must not be paid.

With --control the new outbox has reached the cluster once."""
from lab import *

cluster = Cluster(3).found()
line = Proxy(cluster)
cut = lambda path, body: (502, {}, b"bad gateway")
first, second = Outbox(cluster, "--endpoint", line.url, name="first"), Outbox(cluster, name="second")
need(second.start() and second.put("hello", query="?wait=9s")[0] == 200, "the second outbox does not work")
cluster.must("backup", ROOT / "backup")
if "--control" not in sys.argv:
    line.before = cut
need(first.start(), "the first outbox did not start")
time.sleep(2)
line.before = cut
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first outbox did not take the transfer")
need(wait(lambda: second.cancel("sale-1")[1].get("state") == "cancelled", 15), "the transfer was not cancelled")

for v in cluster:
    v.stop()
line.before = lambda path, body: None
restore(cluster, ROOT / "backup")
need(wait(lambda: all(o.status().get("epoch") == cluster.epoch and o.get("sale-1").get("state") not in ("waiting", "cancelling") for o in (first, second)), 150, 0.5), "the outboxes did not settle")
want(not times_in_log(cluster)["pay 12.50"], f"a transfer that was answered `cancelled` is paid; the problems are {second.status().get('problems')}")
finish("the transfer stayed cancelled")
