"""A transfer waits in a stopped outbox of 0.4.0 while the validators are upgraded. Its repeat at a new replica gets 410, with a void.
The old folder is then upgraded, and pays it under its old ID. A replica that is still on 0.5.0 must not call it `cancelled`.

With --control there is no such repeat."""
from lab import *
import cluster as library

library.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
line = Proxy(cluster)
old = Outbox(cluster, name="old")
need(old.start("--endpoint", line.url, program=WEIR_0_4_0) and old.put("hello", query="?wait=20s", timeout=30)[0] == 200, "the old outbox paid nothing")
line.before = lambda path, body: (502, {}, b"bad gateway")
need(old.put("sale-1")[0] == 202, "the old outbox did not take the transfer")
old.stop(signal.SIGTERM)
library.WEIR = WEIR
for v in cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(lambda: v.call("/sparez")[0] == 200, 60), f"{v.name} did not come back")
need(wait(lambda: cluster.weir("upgrade", "finish").returncode == 0, 90, 1), "the log did not reach level 4")

new, lagging = Outbox(cluster, name="new"), Outbox(cluster, name="lagging")
need(new.start() and lagging.start(program=WEIR_0_5_0), "the replicas did not start")
time.sleep(2)
if "--control" not in sys.argv:
    need(wait(lambda: new.put("sale-1")[0] == 410, 15), "the repeat did not get 410")
need(old.start("--old-outboxes-stopped") and old.drained() and times_in_log(cluster)["sale-1"] == 1, "the upgraded folder did not pay its backlog")
code, answer = lagging.put("sale-1", query="?wait=5s")
want(answer.get("reason") != "cancelled", f"sale-1 is paid, but a replica of 0.5.0 answers {code} cancelled")
finish(f"the replica of 0.5.0 answered {code} {answer.get('reason')}")
