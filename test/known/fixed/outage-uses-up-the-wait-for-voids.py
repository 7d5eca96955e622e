"""A transfer waits in an outbox that is cut off, and is cancelled at the gateway's other outbox, which answers 200 `cancelled`.
An earlier backup is restored. Just after it has come up, the restored cluster is down again for 41 s. Both outboxes have the default
settings and run throughout, and only the first hears of the restore before that. The cancelled transfer must not be paid.

--control leaves the second outage out."""
from lab import *

cluster = Cluster(3).found()
line, second_line, down = Proxy(cluster), Proxy(cluster), lambda path, body: (502, {}, b"bad gateway")
first, second = Outbox(cluster, "--endpoint", line.url, name="first"), Outbox(cluster, "--endpoint", second_line.url, name="second")
for outbox in first, second:
    need(outbox.start() and outbox.put(f"hello-{outbox.port}", query="?wait=10s")[0] == 200, f"an outbox does not work: {outbox.last_words()}")
cluster.must("backup", ROOT / "backup")
line.before = down
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first outbox did not take the transfer")
need(wait(lambda: second.cancel("sale-1")[1].get("state") == "cancelled", 15), "the transfer was not cancelled")

for v in cluster:
    v.stop()
line.before = lambda path, body: None
if "--control" not in sys.argv:
    second_line.before = down  # in case its regular check falls in the moment before the outage
restore(cluster, ROOT / "backup")
need(wait(lambda: first.status().get("epoch") == cluster.epoch, 30), "the first outbox did not notice the restore")
time.sleep(1)
if "--control" not in sys.argv:
    for v in cluster:
        v.stop()
    need(second.status().get("epoch") == 1, "the second outbox had its regular check before the outage")
    second_line.before = lambda path, body: None
    time.sleep(41)
    for v in cluster:
        v.start()

settled = lambda o: o.status().get("epoch") == cluster.epoch and o.get("sale-1").get("state") not in ("waiting", "cancelling")
need(wait(lambda: settled(first) and settled(second), 150, 0.5), "the outboxes did not settle")
want(not times_in_log(cluster)["pay 12.50"], f"a transfer that was answered `cancelled` is paid, and the outbox that cancelled it now calls it {second.get('sale-1').get('state')}")
finish("the transfer stayed cancelled")
