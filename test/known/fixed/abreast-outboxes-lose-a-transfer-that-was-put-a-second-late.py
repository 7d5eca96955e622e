"""A gateway's two outboxes are behind proxies. A sale is put 2 s after its creation, and waits at the first. The second has paid five later sales meanwhile.
Then no writes of either pass, and both report what waits. With the least `--remember-ids`, the later sales are trimmed.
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
first = now()
time.sleep(1)
library.CREATED = now()
need(all(fast.put(f"sale-{i}", query="?wait=10s")[0] == 200 for i in range(2, 7)), "the later transfers were not paid")
lines[1].before = no_writes
time.sleep(0.5)
"--control" in sys.argv or need(fast.put("sale-7")[0] == 202, "the fast outbox did not take the transfer")
library.CREATED = first
need(slow.put("sale-1", b"pay 12.50")[0] == 202, "the slow outbox did not take the transfer")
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
want(state == "committed", f"a transfer that got 202 within 2 s of its creation, and that the status showed as waiting, is {state}")
finish("the transfer is paid")
