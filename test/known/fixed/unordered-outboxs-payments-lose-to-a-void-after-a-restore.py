"""An outbox with --ordered=false holds a transfer that is too large for its proxy, and pays a later one with 200. An earlier backup is restored.
The caller repeats the paid one at the gateway's other outbox, for which it is now too old. The void of a too_old name must wait for the other
outbox's payments, so the transfer must be paid again. --max-age is short only so that the script need not wait for days.

With --control no transfer is too large."""
from lab import *

flags = ["--check-every", "3s", "--ordered=false"]
cluster = Cluster(3).found()
narrow = Proxy(cluster)
narrow.before = lambda path, body: (413, {}, b"too large") if len(body) > 100_000 else None
first, second = Outbox(cluster, "--max-age", "10s", *flags, name="first"), Outbox(cluster, "--endpoint", narrow.url, *flags, name="second")
need(first.start() and second.start(), "the outboxes did not start")
for box in first, second:
    need(box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
cluster.must("backup", ROOT / "backup")
if "--control" not in sys.argv:
    need(second.put("large", os.urandom(200_000))[0] == 202, "the second outbox did not take the large transfer")
need(second.put("sale-1", b"pay 12.50", "?wait=9s")[0] == 200, "the later transfer was not paid")
time.sleep(11)
restore(cluster, ROOT / "backup")
need(wait(lambda: first.put("sale-1", b"pay 12.50")[0] in (200, 409, 410), 120, 0.5), "the repeat got no final answer")
need(wait(lambda: second.status()["epoch"] == cluster.epoch and second.get("sale-1").get("state") != "waiting", 60, 0.5), "the second outbox did not settle")
want(times_in_log(cluster)["pay 12.50"] == 1, f"sale-1 was answered 200 and nobody cancelled it, but it is not in the log; the outbox that paid it "
     f"calls it {second.get('sale-1').get('state')}, and its problems are {second.status()['problems']}")
finish("sale-1 was paid again after the restore")
