"""A gateway with a million records upgrades its outbox from 0.4.0, rightly with --old-outboxes-stopped, and then the validators. One of its callers has a
clock that is 15 s fast, and puts a sale. The next sale, from a caller whose clock is right, must commit within 30 s: the code allows 20 s for that case.

With --control every clock is right."""
import cluster as validators, outbox as library
from lab import *

def date(ahead=0):
    library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + ahead))

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
cluster.env["WEIR_STATE_DIR"] = str(ROOT / "state")
cluster.must("write", input="".join(f"earlier sale {i}\n" for i in range(1_000_000)), timeout=400)
outbox = Outbox(cluster)
need(outbox.start(program=WEIR_0_4_0) and outbox.put("hello", query="?wait=9s")[0] == 200, "the old outbox does not work")
outbox.stop(signal.SIGTERM)
validators.WEIR = WEIR
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)
need(outbox.start("--old-outboxes-stopped"), "the outbox did not start")
for v in cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(lambda: v.call("/sparez")[0] == 200, 60), f"{v.name} did not come back")
need(wait(lambda: cluster.weir("upgrade", "finish").returncode == 0, 90, 1), "the log did not reach level 4")
time.sleep(1)
date()
need(outbox.put("sale-1", query="?wait=9s")[0] == 200, "the upgraded outbox does not work")
date(0 if "--control" in sys.argv else 15)
need(outbox.put("sale-2")[0] in (200, 202), "the outbox did not take the sale")
date()
began = time.monotonic()
code = outbox.put("sale-3", query="?wait=30s", timeout=35)[0]
problems = outbox.status()["problems"]
want(code == 200, f"after {time.monotonic() - began:.0f} s on an idle cluster the sale is {outbox.get('sale-3').get('state')}, and the outbox's problems were {problems}")
finish(f"the sale waited {time.monotonic() - began:.1f} s")
