"""Another writer of the gateway commits while an outbox is cut off, and the log forgets that ID. The outbox's backlog of 2,000
must then get new IDs, and drain within 30 s over a line whose answers take 20 ms.

With --control the log is not trimmed.
"""
from lab import *

cluster = Cluster(1).found()
proxy = Proxy(cluster)
box = Outbox(cluster, "--endpoint", proxy.url)
need(box.start() and box.put("first", query="?wait=9s")[0] == 200, "the first transfer did not commit")
box.stop(signal.SIGTERM)
proxy.before = lambda path, body: (502, {}, b"")  # from a start on, so that no transfer leaves
need(box.start(), "the outbox did not start again")
box.put_all("sale", 2000, 100)
other = cluster.write()
need(other["outcome"] == "committed", "the other writer's write did not commit")
if "--control" not in sys.argv:
    cluster.must("trim", "--through", other["position"], "--yes")
    need(wait(lambda: cluster.write(id=other["id"]).get("reason") == "too_old", 60, 0.2), "the log did not forget the ID")
proxy.before = lambda path, body: time.sleep(0.02)
need(wait(lambda: box.status()["committed"] > 1, 30), "the outbox did not begin to drain")
want(box.drained(30), f"after 30 s, {box.status()['waiting']} of 2000 transfers still wait")
finish("the backlog has drained")
