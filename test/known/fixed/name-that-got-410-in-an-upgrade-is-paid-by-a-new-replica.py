"""A gateway's only outbox of 0.4.0 is stopped for good. A second replica starts on an empty folder, and then the old folder is upgraded, both rightly with
--old-outboxes-stopped. A sale that was created between the two starts waits at the new replica, which is cut off. Its repeat at the upgraded folder gets 410.
That folder has sent everything, and the log lacks the payload, so the caller pays under a new reference, as the manual says. The sale must be paid once.

With --control the old folder is upgraded first. With --at-level-4 another old outbox had 70 payments in its last minute, and the repeat comes after the log's upgrade."""
import cluster as validators, outbox as library
from lab import *

def date_anew():
    time.sleep(1.5)
    library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
upgraded = Outbox(cluster, name="upgraded")
need(upgraded.start(program=WEIR_0_4_0) and upgraded.put("hello", query="?wait=9s")[0] == 200, "the old outbox does not work")
if "--at-level-4" in sys.argv:
    busy = Outbox(cluster, name="busy")
    need(busy.start(program=WEIR_0_4_0) and all(busy.put(f"other-{i}", query="?wait=9s")[0] == 200 for i in range(70)), "the busy outbox did not pay")
    busy.stop(signal.SIGTERM)
upgraded.stop(signal.SIGTERM)
validators.WEIR = WEIR
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)
line = Proxy(cluster)
new = Outbox(cluster, "--endpoint", line.url, name="new")
if "--control" in sys.argv:
    need(upgraded.start("--old-outboxes-stopped"), "the upgraded outbox did not start")
need(new.start("--old-outboxes-stopped"), "the new replica did not start")
date_anew()
need(new.put("own", query="?wait=9s")[0] == 200, "the new replica does not work")
line.before = lambda path, body: (502, {}, b"bad gateway")
need(new.put("sale-1", b"pay 12.50")[0] == 202, "the new replica did not take the sale")
need(upgraded.alive() or upgraded.start("--old-outboxes-stopped"), "the upgraded outbox did not start")
if "--at-level-4" in sys.argv:
    for v in cluster:
        v.stop(signal.SIGTERM)
        v.start()
        need(wait(lambda: v.call("/sparez")[0] == 200, 60), f"{v.name} did not come back")
    need(wait(lambda: cluster.weir("upgrade", "finish").returncode == 0, 90, 1), "the log did not reach level 4")
    upgraded.stop(signal.SIGTERM)
    need(upgraded.start("--old-outboxes-stopped"), "the upgraded outbox did not start")
    time.sleep(2)
code = wait(lambda: (got := upgraded.put("sale-1", b"pay 12.50", "?wait=3s")[0]) not in (0, 202, 503) and got, 10)
if code == 410:
    need(upgraded.drained() and not times_in_log(cluster)["pay 12.50"], "the log holds the sale")
    date_anew()
    need(upgraded.put("sale-1-again", b"pay 12.50", "?wait=9s")[0] == 200, "the new reference was not paid")
line.before = lambda path, body: None
need(new.drained(60), "the new replica did not drain")
paid = times_in_log(cluster)["pay 12.50"]
want(paid == 1, f"sale-1 got {code} and was paid afterwards in the same epoch, so the sale is paid {paid} times; the problems are {upgraded.status()['problems'] + new.status()['problems']}")
finish(f"the repeat got {code or 'no final answer'}, and the sale is paid once")
