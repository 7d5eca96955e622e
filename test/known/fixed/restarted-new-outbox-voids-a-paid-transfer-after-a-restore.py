"""A sale is paid with 200 at a gateway's outbox. The cluster is lost. A second outbox starts on a new folder, as a new replica does, and answers a DELETE
of the sale with 202. The repeat gets 409 `already_sent` from the one that paid, so the caller will put a refund there. The second outbox is stopped, an earlier
backup is restored, and the second outbox is started again. Its void had no final answer at the restore, so it must let the payment go first.

--control  the second outbox also holds a waiting transfer of another name
--running  the second outbox is not restarted"""
from lab import *

cluster = Cluster(3).found()
first, second = Outbox(cluster, "--check-every", "12s", name="first"), Outbox(cluster, "--check-every", "12s", name="second")
need(first.start() and first.put("hello", query="?wait=9s")[0] == 200, f"the outbox does not work: {first.last_words()}")
cluster.must("backup", ROOT / "backup")
need(first.put("sale-1", b"pay 12.50", "?wait=9s")[0] == 200, "the sale was not paid")
for v in cluster:
    v.stop()
need(second.start() and second.cancel("sale-1")[0] == 202, "the second outbox did not take the cancellation")
need(first.cancel("sale-1")[1].get("reason") == "already_sent", "the first outbox did not refuse the cancellation")
"--control" not in sys.argv or need(second.put("other")[0] == 202, "the second outbox did not take a transfer")
"--running" in sys.argv or second.stop(signal.SIGTERM)
# The first outbox may take 12 s to notice a restore. The pause only makes that steady, and ends as soon as the second has had 3 s.
first.process.send_signal(signal.SIGSTOP)
restore(cluster, ROOT / "backup")
need(second.alive() or second.start(), f"the second outbox did not start again: {second.last_words()}")
time.sleep(3)
first.process.send_signal(signal.SIGCONT)
need(first.put("refund-1", b"refund 12.50")[0] in (200, 202), "the first outbox did not take the refund")
settled = lambda box: (s := box.status())["epoch"] == cluster.epoch and s["waiting"] + s["cancelling"] == 0
need(wait(lambda: settled(first) and not second.status()["cancelling"], 110, 0.5), "the outboxes did not settle")
log = times_in_log(cluster)
want(log["pay 12.50"] == 1, f"sale-1 was answered 200 and then `already_sent`, but is {first.get('sale-1').get('state')}; "
     f"the log has {log['pay 12.50']} payments and {log['refund 12.50']} refunds; the problems are {first.status()['problems']}")
finish("the sale was paid again, and so was its refund")
