"""A transfer waits at an outbox that is cut off, and its repeat is paid at the other, with 200. The first returns after the log has forgotten the ID,
so its row is too_old. Somebody looks at it there with GET ?wait=1s. An earlier backup is restored, while the outbox that paid is stopped for a moment.
A GET sends no void, and nobody has got a 410 or cancelled anything, so the transfer must be paid again.

With --control the GET has no wait. With --old both outboxes are 0.5.0."""
from lab import *

program = WEIR_0_5_0 if "--old" in sys.argv else WEIR
cluster = Cluster(3, lab={}).found()
line = Proxy(cluster)
first, second = Outbox(cluster, "--endpoint", line.url, "--check-every", "3s", name="first"), Outbox(cluster, "--check-every", "3s", name="second")
for box in first, second:
    need(box.start(program=program) and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
cluster.must("backup", ROOT / "backup")
line.before = lambda path, body: (502, {}, b"bad gateway")
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first outbox did not take the transfer")
need(second.put("sale-1", b"pay 12.50", "?wait=9s")[0] == 200, "the repeat was not paid")
shutil.copytree(ROOT / "backup", ROOT / "earlier")
cluster.must("backup", ROOT / "backup")  # which is lost with the cluster
cluster.must("retention", "--remember-ids", "0", "--yes")
cluster.must("trim", "--through", 3, "--yes")
need(wait(lambda: all(list(v.data.glob("ids-tombstone-*")) for v in cluster), 60), "the log did not forget the ID")
time.sleep(2)
line.before = lambda path, body: None
need(wait(lambda: first.get("sale-1").get("state") == "too_old", 60, 0.5), f"the first outbox says {first.get('sale-1')}")
need(first.call("GET", "/v1/outbox/sale-1" + ("" if "--control" in sys.argv else "?wait=1s"))[0] == 200, "the GET failed")

second.stop(signal.SIGTERM)
restore(cluster, ROOT / "earlier")
settled = lambda box: (s := box.status()).get("epoch") == cluster.epoch and not s["waiting"] + s["cancelling"]
need(wait(lambda: settled(first), 60, 0.5), "the first outbox did not settle")
time.sleep(8)
need(second.start(program=program) and wait(lambda: settled(second), 60, 0.5), "the second outbox did not settle")
want(times_in_log(cluster)["pay 12.50"] == 1, f"sale-1 was answered 200 and nobody cancelled it, but the log holds {sum(bool(r.get('void')) for r in records(cluster))} void and no payment; "
     f"the outbox that paid it calls it {second.get('sale-1').get('state')}, and its problems are {second.status()['problems']}")
finish("sale-1 was paid again after the restore")
