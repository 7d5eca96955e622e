"""An outbox has called a sale paid that another is cancelling, and an earlier backup is restored in a rolling upgrade. The first uses a validator
of 0.6.0, and notices the restore after 22 s, which is in time. The other uses an upgraded one. The sale must be paid again.

With --control no validator is upgraded. It takes up to two minutes."""
import cluster as validators
from lab import *

validators.WEIR = WEIR_0_6_0
cluster = Cluster(3).found()
canceller, finder = found_and_cancelling(cluster, cluster[0], cluster[1])
restore(cluster, ROOT / "backup")
if "--control" not in sys.argv:
    cluster[0].stop(signal.SIGTERM)
    validators.WEIR = WEIR
    cluster[0].start()
need(cluster.whole() and canceller.start(), "the first outbox did not start")
time.sleep(22)
need(finder.start(), "the second outbox did not start")
want_paid_again(cluster, canceller, finder)
