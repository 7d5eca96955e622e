"""A new outbox is started with --old-outboxes-stopped, while the gateway's outbox of 0.4.0 still runs, cut off from the log.
A transfer waits in the old one, and its PUT is repeated at the new one at once. The old one then gets through. The sale must be paid once.

With --new-first the old outbox is never cut off, and gets the repeat of what the new one has paid. With --control the flag is left out."""
import cluster as validators, outbox as library
from lab import *

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
line = Proxy(cluster)
old = Outbox(cluster, name="old")
need(old.start("--endpoint", line.url, program=WEIR_0_4_0) and old.put("hello", query="?wait=20s", timeout=30)[0] == 200, f"the old outbox does not work: {old.last_words()}")
validators.WEIR = WEIR
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)
new = Outbox(cluster, name="new")
need(new.start(*[] if "--control" in sys.argv else ["--old-outboxes-stopped"]), f"the new outbox did not start: {new.last_words()}")
time.sleep(3)

library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
through = line.before
if "--new-first" not in sys.argv:
    line.before = lambda path, body: (502, {}, b"bad gateway")
    need(old.put("sale-1", b"pay 12.50")[0] == 202, "the old outbox did not take the transfer")
code, _ = new.put("sale-1", b"pay 12.50", "?wait=20s", timeout=30)
need(code in (200, 202), f"the new outbox answered {code}")
line.before = through
need(wait(lambda: old.put("sale-1", b"pay 12.50", "?wait=5s")[0] == 200, 60), "the old outbox did not pay")
paid = times_in_log(cluster)["pay 12.50"]
want(paid == 1, f"the new outbox answered {code}, the old one 200, and the sale is paid {paid} times")
finish(f"the new outbox answered {code}, and the sale is paid once")
