"""A restore makes a transfer `lost` at an outbox that has nothing else to send. `weir status` must count it as waiting.

    --pruned    a sale reports it, and it is then pruned: the status must stop counting it
    --control   with either: one more sale follows, which carries a report
"""
import re
from lab import *

cluster = Cluster(1).found()
box = Outbox(cluster, "--keep", "1s", "--check-every", "500ms")  # short only so that the check is
pay = lambda reference: need(box.put(reference, query="?wait=30s", timeout=35)[0] == 200, f"{reference} did not commit")
shown = lambda: [" ".join(line.split()) for line in cluster.must("status").splitlines() if line.startswith(("Waiting", "Silent")) and re.search(r"\d", line)]
cluster.must("backup", ROOT / "older")
need(box.start(), "the outbox did not start")
pay("january")
cluster.must("backup", ROOT / "newer", "--rely")
need(wait(lambda: box.status()["bytes"] == 128 + 2 * len("january"), 30), "the payload did not expire")
restore(cluster, ROOT / "older")
need(wait(lambda: box.status()["lost"] == 1, 30), "the outbox did not follow the restore")
if pruned := "--pruned" in sys.argv:
    pay("later")
    need(wait(shown, 20, 0.5), "the status never counted the transfer")
    box.call("POST", "/v1/prune?lost=true&before=" + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 5)))
    need(box.status()["lost"] == 0, "the transfer was not pruned")
if "--control" in sys.argv:
    pay("february")

if pruned:
    want(wait(lambda: not shown(), 10, 0.5), f"the outbox holds nothing that waits or is lost, and the status shows {shown()}")
else:
    want(wait(shown, 10, 0.5), "a transfer is lost and not in the log, but the status shows nothing waiting and nobody silent")
finish(f"the status shows {shown()}")
