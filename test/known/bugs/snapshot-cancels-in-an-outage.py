"""An outbox's disk goes back to a snapshot, and it starts while the cluster is down. It must not cancel a transfer that has committed since.

With --control the cluster is up at that start.
"""
from lab import *

cluster = Cluster(1).found()
box = Outbox(cluster)
need(box.start() and box.put("first", query="?wait=9s")[0] == 200, "the first transfer did not commit")
box.stop(signal.SIGTERM)
cluster[0].stop(signal.SIGTERM)
need(box.start() and box.put("sale")[0] == 202, "the outbox took no transfer in the outage")
box.stop(signal.SIGTERM)
# A snapshot keeps the inodes, and so the files' birth times.
shutil.copytree(box.folder, ROOT / "bytes")
shutil.copytree(box.folder, ROOT / "inodes", copy_function=os.link)

cluster[0].start()
need(box.start() and box.drained(), "the outbox did not drain")
box.stop(signal.SIGTERM)
need(times_in_log(cluster)["sale"] == 1, "the sale is not in the log")
"--control" in sys.argv or cluster[0].stop(signal.SIGTERM)

shutil.rmtree(box.folder)
for file in (ROOT / "bytes").rglob("*"):
    file.is_file() and shutil.copyfile(file, ROOT / "inodes" / file.relative_to(ROOT / "bytes"))
(ROOT / "inodes").rename(box.folder)
need(box.start(), "the outbox did not start on the snapshot")
code, answer = box.cancel("sale")
want(box.get("sale").get("state") != "cancelled", f"DELETE answered {code}, and the transfer reads cancelled, though it is in the log")
finish(f"DELETE answered {code} {answer.get('reason')}")
