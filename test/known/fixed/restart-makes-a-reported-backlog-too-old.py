"""One of a gateway's outboxes holds a transfer while the other pays later ones, and then reports it. With the least `--remember-ids`, those are trimmed.
One validator is restarted meanwhile, and each is then asked for the waiting transfer. The cluster knows of the backlog,
so that transfer must still be paid.

With --control no validator is restarted."""
import outbox as library
from lab import *

cluster = Cluster(3).found()
cluster.forget_soonest()
away = next(v for v in cluster if v is not cluster.leader())
line = Proxy([v for v in cluster if v is not away])
slow, fast = Outbox(cluster, "--endpoint", line.url, "--check-every", "1s", name="slow"), Outbox(cluster, name="fast")
need(slow.start() and fast.start() and slow.put("hello", query="?wait=10s")[0] == 200, f"the outboxes do not work: {slow.last_words()}")
line.before = lambda path, body: (502, {}, b"bad gateway")
library.CREATED = CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1))
need(slow.put("sale-1", b"pay 12.50")[0] == 202, "the slow outbox did not take the transfer")
time.sleep(2)
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
fast.put_all("a", 300, 20000)
need(fast.drained(), "the later transfers were not paid")
time.sleep(22)
line.before = lambda path, body: (502, {}, b"bad gateway") if path.startswith("/v1/write") else None
need(wait(lambda: "shop (1" in cluster.must("status"), 40, 0.5), "the status did not show the transfer: " + cluster.must("status"))
time.sleep(7)  # in which the validators save the report
"--control" in sys.argv or away.stop(signal.SIGTERM)
fast.put_all("b", 300, 20000)
need(fast.drained(), "the later transfers were not paid")
cluster.must("trim", "--through", 601, "--yes")
cluster.await_horizon(601)
away.alive() or away.start()
need(wait(away.ready, 30) and cluster.whole(), f"{away.name} did not come back")
time.sleep(8)
library.CREATED = CREATED
print("lookups:", *(v.call(f"/v1/lookup?gateway=shop&id={slow.get('sale-1')['id']}")[0] for v in sorted(cluster, key=lambda v: v is away)))
line.before = lambda path, body: None
need(slow.drained(60), "the slow outbox did not settle")
state = slow.get("sale-1").get("state")
want(state == "committed", f"a transfer that got 202 just now, and that the status showed as waiting, is {state}")
finish("the transfer is paid")
