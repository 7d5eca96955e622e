"""An outbox of 0.4.0 pays a transfer, and everything is upgraded. A repeat at a new replica rightly gets 410, which now commits a void under the derived ID.
No other outbox may then call the paid transfer `cancelled`.

With --control there is no such repeat."""
from lab import *
import cluster as library

library.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
old = Outbox(cluster, name="old")
need(old.start(program=WEIR_0_4_0) and old.put("sale-1", query="?wait=20s", timeout=30)[0] == 200, "the old outbox paid nothing")
upgrade_offline(cluster, old)

line = Proxy(cluster)
new, lagging = Outbox(cluster, name="new"), Outbox(cluster, name="lagging")
need(new.start() and lagging.start(program=WEIR_0_6_0), "the replicas did not start")
time.sleep(2)
if "--control" not in sys.argv:
    need(wait(lambda: new.put("sale-1")[0] == 410, 15), "the repeat did not get 410")
need(times_in_log(cluster)["sale-1"] == 1, "the transfer is not in the log once")
said = lambda got: f"{got[0]} {got[1].get('state') or got[1].get('reason')}"
answers = {"PUT": said(lagging.put("sale-1", query="?wait=5s")), "DELETE": said(lagging.cancel("sale-1"))}
want("cancelled" not in str(answers), f"sale-1 is paid, but a replica of 0.6.0 answers {answers}")

fresh = []
for i in range(5):  # a replica of this release that starts on an empty folder in a short outage
    line.before = lambda path, body: (502, {}, b"bad gateway")
    box = Outbox(cluster, "--endpoint", line.url, name=f"fresh-{i}")
    need(box.start(), "a replica did not start")
    threading.Timer(2, lambda: setattr(line, "before", lambda path, body: None)).start()
    fresh.append(said(box.call("GET", "/v1/outbox/sale-1?wait=20s", timeout=30)))
    box.stop()
want("cancelled" not in str(fresh), f"sale-1 is paid, but new replicas of this release answer {fresh}")
finish(f"the answers were {answers} and {fresh}")
