"""A transfer waits at one of a gateway's outboxes while the other pays later ones. With the least `--remember-ids` those are trimmed, and the validators
keep their IDs for the backlog. A backup is made, and the transfer is then paid with 200. The backup is restored, with no --accept-too-old.
The outbox holds the payload, and reaches the new cluster some seconds after its start. It must pay the transfer again.

With --control the later transfers are not trimmed."""
import outbox as library
from lab import *

cluster = Cluster(3).found()
cluster.forget_soonest()
line = Proxy(cluster)
slow, fast = Outbox(cluster, "--endpoint", line.url, "--check-every", "1s", name="slow"), Outbox(cluster, "--check-every", "1s", name="fast")
line.before = lambda path, body: (502, {}, b"bad gateway") if path.startswith("/v1/write") else None
need(slow.start() and fast.start(), f"the outboxes did not start: {slow.last_words()}")
now = lambda: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
library.CREATED = first = now()
need(slow.put("sale-1", b"pay 12.50")[0] == 202, "the slow outbox did not take the transfer")
time.sleep(2)
library.CREATED = now()
need(all(fast.put(f"sale-{i}", query="?wait=10s")[0] == 200 for i in range(2, 7)), "the later transfers were not paid")
library.CREATED = first
need(wait(lambda: "shop (1" in cluster.must("status"), 40, 0.5), "the status did not show the transfer")
time.sleep(22)
cluster.must("backup", ROOT / "backup")
if "--control" not in sys.argv:
    cluster.must("trim", "--through", 5, "--yes")
    cluster.await_horizon(5)
cluster.must("backup", ROOT / "backup", *["--prune"] * ("--prune" in sys.argv))
line.before = lambda path, body: None
need(slow.put("sale-1", b"pay 12.50", "?wait=30s", timeout=35)[0] == 200, "the transfer was not paid")
line.before = lambda path, body: (502, {}, b"bad gateway")
restore(cluster, ROOT / "backup")
"--control" in sys.argv or wait(lambda: all(list(v.data.glob("ids-tombstone-*")) for v in cluster), 20, 0.5)
for v in cluster:  # or a leader may still know the ID to be new, as in one run of four
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(v.ready, 30) and cluster.whole(), f"{v.name} did not come back")
line.before = lambda path, body: None
need(wait(lambda: (s := slow.status())["epoch"] == cluster.epoch and s["waiting"] == 0, 60), "the slow outbox did not settle")
state = slow.get("sale-1").get("state")
want(state == "committed", f"a transfer that was answered 200 just before the restore, and whose payload the outbox holds, is {state}")
finish("the transfer was paid again")
