"""A gateway with a long history upgrades its only outbox of 0.4.0, rightly with --old-outboxes-stopped. A sale waits there, since its line is down.
The log reaches level 4, and a second replica is added, as the changelog says. The sale's repeat there gets 410. The log lacks the sale, so the caller
pays under a new reference. The sale must be paid once.

With --control the log is short. It takes minutes on a busy host."""
import cluster as validators, outbox as library
from lab import *

def date_anew():
    time.sleep(1.5)
    library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
cluster.env["WEIR_STATE_DIR"] = str(ROOT / "state")
history = 100 if "--control" in sys.argv else 1_500_000
cluster.must("write", input="".join(f"earlier sale {i}\n" for i in range(history)), timeout=300)
first = Outbox(cluster, name="first")
need(first.start(program=WEIR_0_4_0), "the old outbox did not start")
first.stop(signal.SIGTERM)
validators.WEIR = WEIR
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)
line = Proxy(cluster)
need(first.start("--old-outboxes-stopped", "--endpoint", line.url), "the first replica did not start")
date_anew()
need(first.put("own", query="?wait=9s")[0] == 200, "the first replica does not work")
line.before = lambda path, body: (502, {}, b"bad gateway")
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first replica did not take the sale")
for v in cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(lambda: v.call("/sparez")[0] == 200, 60), f"{v.name} did not come back")
need(wait(lambda: cluster.weir("upgrade", "finish").returncode == 0, 90, 1), "the log did not reach level 4")
second = Outbox(cluster, name="second")
need(second.start() and wait(lambda: second.status().get("epoch"), 20), "the second replica did not start")
time.sleep(2)
code = wait(lambda: (got := second.put("sale-1", b"pay 12.50", "?wait=3s")[0]) not in (0, 202, 503) and got, 40)
recent = lambda: records(cluster, "--from", history + 1)
voids = sum(bool(r.get("void")) for r in recent())
if code == 410:
    need(not any(r["payload"] == b"pay 12.50" for r in recent()), "the log holds the sale")
    date_anew()
    need(second.put("sale-1-again", b"pay 12.50", "?wait=30s", timeout=35)[0] == 200, "the new reference was not paid")
line.before = lambda path, body: None
need(first.drained(60), "the first replica did not drain")
paid = sum(r["payload"] == b"pay 12.50" for r in recent())
want(paid == 1, f"sale-1 got {code} with {voids} voids in the log, and was paid afterwards in the same epoch, so the sale is paid {paid} times")
finish(f"the repeat got {code or 'no final answer'} with {voids} voids in the log, and the sale is paid once")
