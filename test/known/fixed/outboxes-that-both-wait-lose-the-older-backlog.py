"""A gateway's two outboxes are behind proxies. One transfer waits at the first, and the second pays later ones. Then no writes of either pass,
and both report what waits. With the least `--remember-ids`, the later ones are trimmed, and the validators restart in turn.
The cluster knows of the backlog, so all must still be paid.

With --control nothing waits at the second."""
import outbox as library
from lab import *

cluster = Cluster(3).found()
cluster.forget_soonest()
lines = Proxy(cluster), Proxy(cluster)
no_writes = lambda path, body: (502, {}, b"bad gateway") if path.startswith("/v1/write") else None
slow, fast = (Outbox(cluster, "--endpoint", line.url, "--check-every", "1s", name=name) for line, name in zip(lines, ("slow", "fast")))
lines[0].before = no_writes
need(slow.start() and fast.start(), f"the outboxes did not start: {slow.last_words()}")
now = lambda: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
library.CREATED = first = now()
need(slow.put("sale-1", b"pay 12.50")[0] == 202, "the slow outbox did not take the transfer")
time.sleep(5)
library.CREATED = now()
need(all(fast.put(f"sale-{i}", query="?wait=10s")[0] == 200 for i in range(2, 7)), "the later transfers were not paid")
lines[1].before = no_writes
"--control" in sys.argv or need(fast.put("sale-7")[0] == 202, "the fast outbox did not take the transfer")
library.CREATED = first
need(wait(lambda: f"shop ({1 if '--control' in sys.argv else 2}" in cluster.must("status"), 40, 0.5), "the status did not show the transfers: " + cluster.must("status"))
time.sleep(20)
cluster.must("trim", "--through", 5, "--yes")
cluster.await_horizon(5)
for v in cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(v.ready, 30) and cluster.whole(), f"{v.name} did not come back")
for line in lines:
    line.before = lambda path, body: None
need(slow.drained(60), "the slow outbox did not settle")
state = slow.get("sale-1").get("state")
want(state == "committed", f"a transfer that got 202 just now, and that the status showed as waiting, is {state}")
finish("the transfer is paid")
