"""A restore undoes a transfer while its outbox is stopped, and the log then forgets a later ID of another writer. The transfer must be sent again.

With --control the log is not trimmed.
"""
from lab import *

cluster = Cluster(1).found()
box = Outbox(cluster)
cluster.fill(1)
cluster.must("backup", ROOT / "older")
need(box.start() and box.put("sale", query="?wait=9s")[0] == 200, "the transfer did not commit")
box.stop(signal.SIGTERM)
epoch = restore(cluster, ROOT / "older")
other = cluster.write()
need(other["outcome"] == "committed", "the other writer's write did not commit")
if "--control" not in sys.argv:
    cluster.must("backup", ROOT / "newer", "--rely")
    cluster.must("trim", "--through", other["position"], "--yes")
    need(wait(lambda: cluster[0].call(f"/v1/lookup?gateway=shop&id={other['id']}")[1].get("reason") == "too_old", 60, 0.2), "the log did not forget the ID")

need(box.start() and wait(lambda: box.status().get("epoch") == epoch, 30), "the outbox did not follow the restore")
if wait(lambda: box.status().get("forgot"), 3):  # the folder is the newest, so the manual says to delete the notice
    box.stop(signal.SIGTERM)
    (box.folder / "store/OUTDATED").unlink()
    need(box.start(), "the outbox did not start again")
need(box.drained(), "the outbox did not drain")
state = box.get("sale")["state"]
want(state == "committed", f"the transfer is {state}, though the outbox has its payload and the restored log never held it")
finish("the transfer was sent again")
