"""An outbox has called a sale paid that another is cancelling, and an earlier backup is restored. Two of three validators restart during the turns,
and one of them leads. The outboxes run all the time, at different validators. The sale must be paid again.

With --control nothing restarts. It takes up to two minutes."""
from lab import *

cluster = Cluster(3).found()
boxes = found_and_cancelling(cluster, cluster[0], cluster[1])
restore(cluster, ROOT / "backup")
need(all(box.start() for box in boxes), "the outboxes did not start")
time.sleep(20)
if "--control" not in sys.argv:
    cluster[0].process.send_signal(signal.SIGSTOP)  # so that it loses the election
    for v in cluster[1:]:
        v.stop()
    for v in cluster[1:]:
        v.start()
    cluster.leader(cluster[1:], 30)
    cluster[0].process.send_signal(signal.SIGCONT)
want_paid_again(cluster, *boxes)
