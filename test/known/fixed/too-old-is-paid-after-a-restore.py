"""A transfer waits at an outbox that is cut off. Its repeat at the other gets 410, since the log has forgotten later IDs. As the manual says, the caller
brings the backup up to date, does not find it, and pays under a new reference. An earlier copy of the backup is restored, and the first outbox returns. The sale must be paid once.

With --control the newest backup is restored. With --old the outboxes are 0.5.0."""
import outbox as library
from lab import *

program = WEIR_0_5_0 if "--old" in sys.argv else WEIR
now = lambda: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
cluster = Cluster(3, lab={}).found()
line = Proxy(cluster)
first, second = Outbox(cluster, "--endpoint", line.url, "--check-every", "3s", "--max-age", "1h", name="first"), Outbox(cluster, "--check-every", "3s", "--max-age", "1h", name="second")
for box in first, second:
    need(box.start(program=program) and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
line.before = lambda path, body: (502, {}, b"bad gateway")
library.CREATED = CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600 + 4))
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first outbox did not take the transfer")
time.sleep(5)  # it is now older than --max-age
cluster.fill(3)
cluster.must("backup", ROOT / "backup")
shutil.copytree(ROOT / "backup", ROOT / "earlier")
cluster.must("retention", "--remember-ids", "0", "--yes")
cluster.must("trim", "--through", 5, "--yes")
need(wait(lambda: all(list(v.data.glob("ids-tombstone-*")) for v in cluster), 60), "the log did not forget the IDs")
for v in cluster:  # which drops the filters that still know the ID to be new
    v.stop(signal.SIGTERM)
    v.start()
    need(cluster.whole() and wait(v.ready, 20), "a validator did not come back")
code = wait(lambda: (got := second.put("sale-1", b"pay 12.50", "?wait=5s")[0]) not in (0, 202, 503) and got, 30)
need(code == 410, f"the repeat got {code}")
cluster.must("backup", ROOT / "backup")
looked = cluster.weir("read", "--backup", ROOT / "backup", "--gateway", "shop", "--reference", "sale-1", "--created", CREATED)
print(looked.stdout, looked.stderr)
need("pay 12.50" not in looked.stdout, "the backup holds the transfer")
old, library.CREATED = CREATED, (time.sleep(1), now())[1]
need(second.put("sale-1-again", b"pay 12.50", "?wait=9s")[0] == 200, "the new reference was not paid")
library.CREATED = old
cluster.must("backup", ROOT / "backup")

restore(cluster, ROOT / ("backup" if "--control" in sys.argv else "earlier"))
line.before = lambda path, body: None
need(wait(lambda: all((s := box.status()).get("epoch") == cluster.epoch and not s["waiting"] + s["cancelling"] for box in (first, second)), 150, 0.5), "the outboxes did not settle")
paid = first.get("sale-1")
times = times_in_log(cluster)["pay 12.50"]
want(times == 1, f"sale-1 got 410 and was paid under a new reference; it is now also paid at position {paid.get('position')}, "
     f"and the outboxes' problems are {first.status()['problems'] + second.status()['problems']}")
finish(f"sale-1 stayed {paid.get('state')}")
