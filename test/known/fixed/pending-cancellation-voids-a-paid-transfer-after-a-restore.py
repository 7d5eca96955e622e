"""A sale is paid with 200 at one of a gateway's two outboxes. The cluster is lost. Meanwhile the caller tries to cancel the sale: the other outbox answers
202, and the repeat gets 409 `already_sent` from the one that paid. So the caller puts a refund at the other, as the manual allows once a charge has committed.
An earlier backup is restored. Both outboxes run all the time. The sale must be paid again, or the refund pays out money that never came in.

With --control only the outbox that paid gets the DELETE. With --old all are release 0.5.0."""
import cluster as validators
from lab import *

if "--old" in sys.argv:
    validators.WEIR = WEIR_0_5_0
cluster = Cluster(3).found()
first, second = Outbox(cluster, name="first"), Outbox(cluster, name="second")
for box in first, second:
    need(box.start(program=validators.WEIR) and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
cluster.must("backup", ROOT / "backup")
need(first.put("sale-1", b"pay 12.50", "?wait=9s")[0] == 200, "the sale was not paid")
for v in cluster:
    v.stop()
"--control" in sys.argv or need(second.cancel("sale-1")[0] == 202, "the second outbox did not take the cancellation")
need(first.cancel("sale-1")[1].get("reason") == "already_sent", "the first outbox did not refuse the cancellation")
need(second.put("refund-1", b"refund 12.50")[0] == 202, "the second outbox did not take the refund")
restore(cluster, ROOT / "backup")
settled = lambda box: (s := box.status())["epoch"] == cluster.epoch and s["waiting"] + s["cancelling"] == 0
need(wait(lambda: settled(first) and settled(second), 150, 0.5), "the outboxes did not settle")
log = times_in_log(cluster)
want(log["pay 12.50"] == 1, f"sale-1 was answered 200 and then `already_sent`, but is {first.get('sale-1').get('state')}; "
     f"the log has {log['pay 12.50']} payments and {log['refund 12.50']} refunds; the problems are {first.status()['problems']}")
finish("the sale was paid again, and so was its refund")
