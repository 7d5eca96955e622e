"""A gateway has two outboxes of 0.4.0, and a caller whose clock is three minutes fast. One outbox pays a sale, and everything is upgraded.
The repeat reaches the other folder, though docs/format-outbox.md says to keep each at its own for a day. The sale should be paid once.

With --control the caller's clock is right."""
import cluster as validators, outbox as library
from lab import *

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
first, second = Outbox(cluster, name="first"), Outbox(cluster, name="second")
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + (0 if "--control" in sys.argv else 180)))
need(first.start(program=WEIR_0_4_0) and second.start(program=WEIR_0_4_0), "the old outboxes did not start")
time.sleep(3)  # since one that finds another's IDs at its start sends nothing
for box, sale in (second, "hello"), (first, "sale-1"):
    need(box.put(sale, query="?wait=20s", timeout=30)[0] == 200, f"an old outbox did not pay: {box.last_words()}")
upgrade_offline(cluster, first, second)
need(first.start() and second.start(), "the upgraded outboxes did not start")
code, _ = wait(lambda: (got := second.put("sale-1", query="?wait=5s"))[0] not in (0, 202, 503) and got, 20, 0.5) or (503, {})
paid = times_in_log(cluster)["sale-1"]
want(paid == 1, f"the repeat got {code}, and the sale is paid {paid} times")
finish(f"the repeat got {code}, and the sale is paid once")
