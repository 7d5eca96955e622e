"""One of a gateway's two outboxes reports that nothing waits, is cut off, and takes a transfer. The validators restart one at a time.
The gateway's status must still list that outbox, with the age of its report. With --control nothing restarts."""
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
cut, other = (Outbox(cluster, "--check-every", "1s", name=name) for name in ("cut", "other"))
for box in cut, other:
    need(box.start() and box.put(box.folder.name, query="?wait=30s")[0] == 200, "a transfer did not commit")
listed = lambda: len(cluster[0].call("/v1/status/outbox?gateway=shop")[1].get("outboxes") or [])
need(wait(lambda: listed() == 2, 20), "the status did not list both outboxes")
cut.stop()
need(cut.start("--endpoint", f"http://127.0.0.1:{next(ports)}") and cut.put("late")[0] == 202, "the outbox took no transfer")
for v in [] if "--control" in sys.argv else cluster:
    v.stop(signal.SIGTERM)
    v.start()
    need(cluster.whole(), f"{v.name} did not come back")
want(wait(lambda: listed() == 2, 5), f"a transfer waits in an outbox that the status no longer lists: {cluster.must('status', '--gateway', 'shop').strip()}")
finish("the status lists both outboxes")
