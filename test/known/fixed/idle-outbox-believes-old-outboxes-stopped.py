"""A rolling deployment starts a new outbox with --old-outboxes-stopped, while the gateway's outbox of 0.4.0 goes on paying. The new one gets
no transfer until the log is at level 4. A transfer that the old one paid is then repeated at the new one, and must not be paid again.

With --control the new outbox has sent one transfer of its own, at its start. With --cancel it has too, and the repeat is a DELETE, which must not get `cancelled`."""
import cluster as validators, outbox as library
from lab import *

def date_anew():
    time.sleep(2)
    library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
old = Outbox(cluster, name="old")
need(old.start(program=WEIR_0_4_0) and old.put("hello", query="?wait=9s")[0] == 200, f"the old outbox does not work: {old.last_words()}")
validators.WEIR = WEIR
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)
new = Outbox(cluster, "--old-outboxes-stopped", "--check-every", "2s", name="new")
need(new.start() and wait(lambda: new.status().get("epoch"), 20), f"the new outbox did not start: {new.last_words()}")
date_anew()
if "--control" in sys.argv or "--cancel" in sys.argv:
    need(new.put("own", query="?wait=9s")[0] == 200, "the new outbox did not pay")
date_anew()
need(old.put("sale-1", b"pay 12.50", "?wait=9s")[0] == 200, "the old outbox did not pay")
for i in range(12):
    need(old.put(f"other-{i}", query="?wait=9s")[0] == 200, "the old outbox did not pay")
    time.sleep(1)
old.stop(signal.SIGTERM)
for v in cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(lambda: v.call("/sparez")[0] == 200, 60), f"{v.name} did not come back")
need(wait(lambda: cluster.weir("upgrade", "finish").returncode == 0, 90, 1), "the log did not reach level 4")
time.sleep(6)  # in which the new outbox hears of that

if "--cancel" in sys.argv:
    code, answer = wait(lambda: (got := new.cancel("sale-1"))[0] not in (0, 202, 503) and got, 20) or (0, {})
    want(answer.get("state") != "cancelled", f"sale-1 is paid, but its DELETE got {code} cancelled; the problems are {new.status()['problems']}")
else:
    code, answer = wait(lambda: (got := new.put("sale-1", b"pay 12.50", "?wait=5s"))[0] not in (0, 202, 503) and got, 20) or (0, {})
paid = times_in_log(cluster)["pay 12.50"]
want(paid == 1, f"the repeat got {code} and sale-1 is paid {paid} times; the new outbox's problems are {new.status()['problems']}")
finish(f"the repeat got {code}, and the sale is paid once")
