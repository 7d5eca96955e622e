"""A transfer waits in a stopped outbox of 0.4.0 while the validators are upgraded. Its repeat at a new replica gets 410, with a void.
The old folder is then upgraded, and gets the repeat too. It must not pay after that 410, and no replica may call a paid transfer `cancelled`.

With --control there is no repeat at the new replica."""
from lab import *
import cluster as library

library.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
line = Proxy(cluster)
old = Outbox(cluster, name="old")
need(old.start("--endpoint", line.url, program=WEIR_0_4_0) and old.put("hello", query="?wait=20s", timeout=30)[0] == 200, "the old outbox paid nothing")
line.before = lambda path, body: (502, {}, b"bad gateway")
need(old.put("sale-1")[0] == 202, "the old outbox did not take the transfer")
upgrade_offline(cluster, old)

new, lagging = Outbox(cluster, name="new"), Outbox(cluster, name="lagging")
need(new.start() and lagging.start(program=WEIR_0_6_0), "the replicas did not start")
time.sleep(2)
if "--control" not in sys.argv:
    need(wait(lambda: new.put("sale-1")[0] == 410, 15), "the repeat did not get 410")
need(old.start("--old-outboxes-stopped") and old.drained(), "the upgraded folder did not start")
need(wait(lambda: old.put("sale-1", query="?wait=5s")[0] in (200, 409, 410), 30), "the upgraded folder gave no final answer")
paid, (code, answer) = times_in_log(cluster)["sale-1"], lagging.put("sale-1", query="?wait=5s")
want(paid == ("--control" in sys.argv), f"sale-1 is paid {paid} times")
want(not paid or answer.get("reason") != "cancelled", f"sale-1 is paid, but a replica of 0.6.0 answers {code} cancelled")
finish(f"sale-1 is paid {paid} times, and the replica of 0.6.0 answered {code} {answer.get('reason')}")
