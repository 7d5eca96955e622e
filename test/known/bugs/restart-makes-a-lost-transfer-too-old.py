"""A restore makes three transfers `lost`. The outbox, its gateway's only writer, pays two again and is restarted once those are trimmed.
The third is put again, as the manual says, and must commit. There is no snapshot.

With --control the outbox is not restarted.
"""
from lab import *

cluster = Cluster(1).found()
box = Outbox(cluster, "--keep", "1s", "--check-every", "500ms")  # short only so that the check is
pay = lambda reference: need(box.put(reference, query="?wait=30s", timeout=35)[0] == 200, f"{reference} did not commit")
other = ROOT / "other.key"
cluster.must("gateway", "keygen", "other", "--out", other)
cluster.must("gateway", "add", "other", "--key", other)
cluster.must("backup", ROOT / "older")
need(box.start(), "the outbox did not start")
pay("a"), pay("b"), pay("c")
cluster.must("backup", ROOT / "newer", "--rely")
need(wait(lambda: box.status()["bytes"] == 3 * 130, 30), "the payloads did not expire")
restore(cluster, ROOT / "older")
need(wait(lambda: box.status()["lost"] == 3, 30), "the outbox did not follow the restore")
pay("a"), pay("c"), pay("later")
cluster.must("write", "--key", other, input="another merchant's\n")
cluster.must("backup", ROOT / "newest", "--rely")
cluster.must("trim", "--through", records(cluster)[-1]["position"], "--yes")
forgotten = lambda reference: cluster[0].call(f"/v1/lookup?gateway=shop&id={box.get(reference)['id']}")[1].get("reason") == "too_old"
need(wait(lambda: forgotten("later"), 30, 0.2), "the log did not forget the IDs")
cluster[0].stop(signal.SIGTERM), cluster[0].start()  # until then, its filters show that the ID is new
need(wait(lambda: forgotten("b"), 20, 0.2), "the transfer's ID is not too old")
if "--control" not in sys.argv:
    box.stop(signal.SIGTERM)
    need(box.start(), "the outbox did not start again")
box.put("b")
need(box.drained(), "the outbox did not drain")
state = box.get("b")["state"]
want(state == "committed", f"after a plain restart the transfer ends {state}, though the restored log never held it")
finish("the transfer committed")
