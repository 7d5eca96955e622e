"""A new replica, with no --old-outboxes-stopped, takes a sale and is cut off. An outbox of 0.4.0 pays 70 others, and everything is upgraded.
The sale's repeat at a later replica gets 410. No outbox may pay that name afterwards.

With --control the old outbox pays 5."""
import cluster as validators, outbox as library
from lab import *

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
old = Outbox(cluster, name="old")
need(old.start(program=WEIR_0_4_0), "the old outbox did not start")
validators.WEIR = WEIR
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)
line = Proxy(cluster)
first, second = Outbox(cluster, "--endpoint", line.url, name="first"), Outbox(cluster, name="second")
need(first.start() and wait(lambda: first.status().get("awaits_upgrade"), 15), "the first replica does not wait for the upgrade")
time.sleep(1.5)
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
line.before = lambda path, body: (502, {}, b"bad gateway")
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first replica did not take the sale")
for i in range(5 if "--control" in sys.argv else 70):
    need(old.put(f"other-{i}", query="?wait=10s")[0] == 200, "the old outbox did not pay")
old.stop(signal.SIGTERM)
for v in cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(lambda: v.call("/sparez")[0] == 200, 60), f"{v.name} did not come back")
need(wait(lambda: cluster.weir("upgrade", "finish").returncode == 0, 90, 1), "the log did not reach level 4")

need(second.start() and wait(lambda: second.put("sale-1", b"pay 12.50", "?wait=3s")[0] == 410, 90), "the repeat did not get 410")
line.before = lambda path, body: None
need(first.drained(60), "the first replica did not drain")
want(times_in_log(cluster)["pay 12.50"] == 0, "sale-1 got 410, and was paid afterwards in the same epoch")
finish("the name stayed unpaid")
