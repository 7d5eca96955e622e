"""A new outbox starts with --old-outboxes-stopped, while the gateway's outbox of 0.4.0 pays one more transfer. The validators have no time for
its search just then, as on a busy log. The PUT is repeated at the new outbox 15 s later, and must not be paid again.

With --control the validators are not busy."""
import cluster as validators, outbox as library
from lab import *

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
old = Outbox(cluster, name="old")
need(old.start(program=WEIR_0_4_0) and old.put("hello", query="?wait=10s")[0] == 200, f"the old outbox does not work: {old.last_words()}")
validators.WEIR = WEIR
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)
line = Proxy(cluster)
new = Outbox(cluster, "--endpoint", line.url, name="new")
need(new.start("--old-outboxes-stopped"), f"the new outbox did not start: {new.last_words()}")
time.sleep(3)

busy = 429, {"Content-Type": "application/json"}, b'{"reason":"lookups_busy","message":"busy","retry_after_ms":200}'
is_search = lambda body: 0 < json.loads(body or "{}").get("later_from", 0) < 2**32
line.before = lambda path, body: busy if "--control" not in sys.argv and path.startswith("/v1/lookup") and is_search(body) else None
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
need(old.put("sale-1", b"pay 12.50", "?wait=10s")[0] == 200, "the old outbox did not pay")
need(new.put("sale-2", query="?wait=20s", timeout=30)[0] in (200, 202, 410), "the new outbox did not take a transfer")
line.before = lambda path, body: None
time.sleep(15)
code, _ = new.put("sale-1", b"pay 12.50", "?wait=8s")
paid = times_in_log(cluster)["pay 12.50"]
want(paid == 1, f"the repeat got {code}, and sale-1 is paid {paid} times")
finish(f"the repeat got {code}, and the sale is paid once")
