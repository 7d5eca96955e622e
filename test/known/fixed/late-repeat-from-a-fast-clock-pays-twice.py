"""A caller's clock is 40 s fast. Its outbox of 0.4.0 pays a transfer, everything is upgraded within those 40 s, and a replica is added.
The repeat reaches that only after the transfer's date, so nothing shows the wrong clock. The sale must be paid once.

With --control the caller's clock is right."""
import cluster as validators, outbox as library
from lab import *

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
first = Outbox(cluster, name="first")
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + (0 if "--control" in sys.argv else 40)))
due = time.time() + 40
need(first.start(program=WEIR_0_4_0) and first.put("sale-1", b"pay 12.50")[0] in (200, 202) and first.drained(), f"the old outbox did not pay: {first.last_words()}")

upgrade_offline(cluster, first)
need(first.start(), f"the upgraded outbox did not start: {first.last_words()}")

time.sleep(max(due - time.time(), 0))
second = Outbox(cluster, name="second")
need(second.start(), f"the replica did not start: {second.last_words()}")
code, answer = wait(lambda: (got := second.put("sale-1", b"pay 12.50", "?wait=5s"))[0] not in (0, 202, 503) and got, 10, 0.5) or (503, {})
paid = times_in_log(cluster)["pay 12.50"]
want(paid == 1, f"the repeat, with the same reference and time, got {code}, and the sale is paid {paid} times")
want(first.put("sale-1", b"pay 12.50")[0] == 200 and first.put("sale-2", query="?wait=9s")[0] == 200 or "--control" in sys.argv, "the upgraded folder does not answer")
want(second.call("GET", "/readyz")[0] == 503 and second.status()["problems"], "the replica does not say that it takes no new transfer")
finish(f"the repeat got {code} {answer.get('reason')} {answer.get('message')}, and the sale is paid once")
