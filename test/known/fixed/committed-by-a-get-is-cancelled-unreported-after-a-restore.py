"""As already-sent-is-cancelled-unreported-after-a-restore, but the caller learns of the payment from a GET at the second outbox, which answers `committed`.
The sale must be paid again after the restore, or an outbox must name it under `problems`.

With --control the first outbox gets no DELETE."""
from lab import *

cluster = Cluster(3).found()
line = Proxy(cluster)
first, second = Outbox(cluster, "--check-every", "3s", "--endpoint", line.url, name="first"), Outbox(cluster, "--check-every", "3s", name="second")
for box in first, second:
    need(box.start() and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
cluster.must("backup", ROOT / "backup")
failed = 502, {}, b"bad gateway"
line.after = lambda path, *answer: failed
need(first.put("sale-1", b"pay 12.50")[0] == 202 and wait(lambda: times_in_log(cluster)["pay 12.50"], 20), "the sale did not commit")
line.before = lambda path, body: failed
"--control" in sys.argv or need(first.cancel("sale-1")[0] == 202, "the first outbox did not take the cancellation")
need(wait(lambda: second.get("sale-1").get("state") == "committed", 20), "the second outbox did not call the sale committed")
need(second.put("refund-1", b"refund 12.50", "?wait=9s")[0] == 200, "the refund was not paid")
restore(cluster, ROOT / "backup")
line.before, line.after = lambda path, body: None, lambda path, *answer: answer
settled = lambda box: (s := box.status())["epoch"] == cluster.epoch and s["waiting"] + s["cancelling"] == 0
need(wait(lambda: settled(first) and settled(second), 120, 0.5), "the outboxes did not settle")
time.sleep(4)
log, problems = times_in_log(cluster), first.status()["problems"] + second.status()["problems"]
want(log["pay 12.50"] == 1 or "sale-1" in str(problems), f"sale-1 was called committed, but is {second.get('sale-1').get('state')}; "
     f"the log has {log['pay 12.50']} payments and {log['refund 12.50']} refunds; the problems are {problems}")
finish("the sale was paid again, or named")
