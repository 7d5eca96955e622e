"""The outbox's clock is 30 minutes slow. A prune of what is ten minutes old must spare a reference that has just been cancelled.

The difference is made by setting the lab validator's clock ahead. With --control the clocks agree.
"""
from lab import *

ahead = 0 if "--control" in sys.argv else 1800
cluster = Cluster(1, lab={"sync": "1ms"}).found()
cluster[0].faults(clock_offset_seconds=ahead)
box = Outbox(cluster)
need(box.start() and box.put("first", query="?wait=9s")[0] == 200, "the first transfer did not commit")
need(box.cancel("sale")[1].get("reason") == "not_found" and box.put("sale")[0] == 409, "the reference was not barred")
before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + ahead - 600))
need(box.call("POST", "/v1/prune?before=" + before)[0] == 200, "the prune failed")
code = box.put("sale", query="?wait=9s")[0]
want(not times_in_log(cluster)["sale"], f"the prune forgot a cancellation that was seconds old, and a late PUT got {code} and committed")
finish("the reference stayed cancelled")
