"""A snapshot is taken of an outbox that has started in an outage and taken a transfer. The outbox later goes back to it in another outage,
takes the repeat of a paid transfer, and is restarted. It then finds that it is an old copy. The operator cancels the repeat and deletes
the notice, and the repeat must not be paid. With --control the outbox is not restarted after the repeat."""
from lab import *

(validator,) = cluster = Cluster(1).found()
box = Outbox(cluster)
need(box.start() and box.put("first", query="?wait=20s", timeout=25)[0] == 200, "the first transfer did not commit")
box.stop(signal.SIGTERM)
validator.stop(signal.SIGTERM)
need(box.start() and box.put("shared")[0] == 202, "the outbox took nothing in the outage")
box.stop(signal.SIGTERM)
snapshot = Snapshot(box.folder)
validator.start()
need(box.start() and box.put("sale", query="?wait=30s", timeout=35)[0] == 200, "the sale did not commit")
box.stop(signal.SIGTERM)
validator.stop(signal.SIGTERM)
snapshot.roll_back()
need(box.start() and box.put("sale")[0] == 202, "the snapshot did not take the repeat")
if "--control" not in sys.argv:
    box.stop(signal.SIGTERM)
    need(box.start(), "the outbox did not restart")
validator.start()
notice = box.folder / "store/OUTDATED"
need(wait(notice.exists, 60), "no notice came")
code, answer = box.cancel("sale")
notice.unlink()
need(wait(lambda: box.status().get("waiting") == 0, 60), "the outbox did not drain")
figure = f"cancelling the repeat got {code} {answer.get('reason') or answer['state']}, and the log holds the sale {times_in_log(cluster)['sale']} times"
want(times_in_log(cluster)["sale"] == 1, figure)
finish(figure)
