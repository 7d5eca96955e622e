"""An outbox's disk goes back to a snapshot, and it starts while the cluster is down. The merchant repeats a PUT that had committed
since the snapshot, and then gives up and cancels. The outbox must not answer `cancelled`.

With --control the cluster is up at that start.
"""
from lab import *

cluster = Cluster(1).found()
box = Outbox(cluster)
need(box.start() and box.put("first", query="?wait=9s")[0] == 200, "the first transfer did not commit")
box.stop(signal.SIGTERM)
shutil.copytree(box.folder, ROOT / "bytes")
shutil.copytree(box.folder, ROOT / "inodes", copy_function=os.link)
need(box.start() and box.put("sale")[0] in (200, 202) and box.drained(), "the outbox did not drain")
box.stop(signal.SIGTERM)
need(times_in_log(cluster)["sale"] == 1, "the sale is not in the log")
"--control" in sys.argv or cluster[0].stop(signal.SIGTERM)
shutil.rmtree(box.folder)
for file in (ROOT / "bytes").rglob("*"):
    file.is_file() and shutil.copyfile(file, ROOT / "inodes" / file.relative_to(ROOT / "bytes"))
(ROOT / "inodes").rename(box.folder)
need(box.start(), "the outbox did not start on the snapshot")
box.get("sale")
put = box.put("sale")[0]
code, answer = box.cancel("sale")
want(answer.get("state") != "cancelled", f"PUT answered {put} and DELETE {code} cancelled, though the sale is in the log")
finish(f"PUT answered {put}, and DELETE {code} {answer.get('reason')}")
