"""A transfer waits at both of a gateway's outboxes, which are cut off while the log forgets a later ID of that gateway. The first outbox returns, and a GET
there says `too_old`. An earlier backup is restored, the second outbox returns, and pays it. A GET shows the same state as a PUT's final answer,
but calls for no void.

With --control the caller repeats its PUT in place of the GET, and gets 410."""
from lab import *

cluster = Cluster(3, lab={}).found()
lines = Proxy(cluster), Proxy(cluster)
first, second = (Outbox(cluster, "--endpoint", line.url, "--check-every", "3s", name=name) for line, name in zip(lines, ("first", "second")))
for box in first, second:
    need(box.start() and box.put(f"hello-{box.port}", query="?wait=30s", timeout=40)[0] == 200, f"an outbox does not work: {box.last_words()}")
cluster.must("backup", ROOT / "backup")
shutil.copytree(ROOT / "backup", ROOT / "earlier")
for line, box in zip(lines, (first, second)):
    line.before = lambda path, body: (502, {}, b"bad gateway")
    need(box.put("sale-1", b"pay 12.50")[0] == 202, "an outbox did not take the transfer")
probe = new_id()
need(cluster.write(b"late", probe)["outcome"] == "committed", "a plain write failed")
cluster.must("backup", ROOT / "backup")  # which is lost with the cluster
cluster.must("retention", "--remember-ids", "0", "--yes")
cluster.must("trim", "--through", 3, "--yes")
forgotten = lambda v: list(v.data.glob("ids-tombstone-*")) and v.write(b"late", probe).get("reason") == "too_old"
need_pace(wait(lambda: all(map(forgotten, cluster)), 90, 0.5), "the log did not forget the IDs")
lines[0].before = lambda path, body: None
need(wait(lambda: first.get("sale-1").get("state") != "waiting", 60, 0.5), "the first outbox got no answer")
said = first.put("sale-1", b"pay 12.50")[1].get("reason") if "--control" in sys.argv else first.get("sale-1").get("state")

restore(cluster, ROOT / "earlier")
for line, box in zip(lines, (first, second)):
    line.before = lambda path, body: None
    need(wait(lambda: (s := box.status()).get("epoch") == cluster.epoch and not s["waiting"] + s["cancelling"], 180, 0.5), "an outbox did not settle")
paid = times_in_log(cluster)["pay 12.50"]
want(said != "too_old" or not paid, f"the first outbox said too_old of an unpaid transfer, which was paid afterwards; its problems are {first.status()['problems']}")
finish(f"the first outbox said {said}, and the transfer was paid {paid} times")
