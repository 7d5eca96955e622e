"""Some transfers wait in an outbox that is cut off, and are cancelled at the gateway's other outbox, with 200. An earlier backup is restored, and
the disks fill just afterwards, so the cluster refuses every write with no_space until an operator makes room. Both outboxes run throughout,
check equally often and reach the restored cluster. No cancelled transfer may be paid.

With --control the disks have room."""
from lab import *

cluster = Cluster(3)
for v in cluster:
    v.data = small_disk(ROOT / v.name, 900) / "data"
    v.configure(data=str(v.data))
cluster.found()
resize = lambda mib: [tool("mount", "-o", f"remount,size={mib}m", v.data.parent) for v in cluster]
line, pairs = Proxy(cluster), []
for i in range(8):  # since either may win the race
    key = ROOT / f"shop-{i}.key"
    cluster.must("gateway", "keygen", f"shop-{i}", "--out", key)
    cluster.must("gateway", "add", f"shop-{i}", "--key", key)
    flags = "--key", key, "--check-every", "12s"
    pairs.append((Outbox(cluster, *flags, "--endpoint", line.url, name=f"first-{i}"), Outbox(cluster, *flags, name=f"second-{i}")))
    for box in pairs[-1]:
        need(box.start() and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
cluster.must("backup", ROOT / "backup")
line.before = lambda path, body: (502, {}, b"bad gateway")
for first, second in pairs:
    need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first outbox did not take the transfer")
    need(wait(lambda: second.cancel("sale-1")[1].get("state") == "cancelled", 15), "the transfer was not cancelled")

for v in cluster:
    v.stop()
line.before = lambda path, body: None
restore(cluster, ROOT / "backup")
if "--control" not in sys.argv:
    resize(250)
boxes = [box for pair in pairs for box in pair]
need(wait(lambda: all(box.status().get("epoch") == cluster.epoch for box in boxes), 30), "the outboxes did not notice the restore")
need("--control" in sys.argv or wait(lambda: cluster.write(seconds=1).get("reason") == "no_space", 10), "the disks are not full")
time.sleep(66)
resize(900)
need(wait(lambda: all(not (s := box.status())["waiting"] + s["cancelling"] for box in boxes), 120, 0.5), "the outboxes did not settle")
paid = times_in_log(cluster)["pay 12.50"]
want(not paid, f"{paid} of {len(pairs)} transfers that were answered `cancelled` are paid")
finish("the transfers stayed cancelled")
