"""A new outbox runs with --old-outboxes-stopped below level 4, and an earlier backup is restored. In that recovery the gateway's outbox of 0.4.0 is started again
by mistake, and pays until the new one is back. The repeat of one of its transfers at the new outbox must not be paid again, since the log shows that the flag is wrong.

With --control the backup is current."""
import cluster as validators, outbox as library
from lab import *

def date_anew():
    time.sleep(2)
    library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())

validators.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
old = Outbox(cluster, name="old")
need(old.start(program=WEIR_0_4_0) and old.put("hello", query="?wait=9s")[0] == 200, f"the old outbox does not work: {old.last_words()}")
old.stop(signal.SIGTERM)
cluster.must("backup", ROOT / "backup")
validators.WEIR = WEIR
new = Outbox(cluster, "--old-outboxes-stopped", "--check-every", "1s", name="new")
validators.WEIR = WEIR_0_4_0
need(new.start(env={"WEIR_LOG_ID": str(cluster.log_id)}), f"the new outbox did not start: {new.last_words()}")
date_anew()
cluster.must("gateway", "keygen", "other", "--out", ROOT / "other.key")
cluster.must("gateway", "add", "other", "--key", ROOT / "other.key")
cluster.must("write", "--key", ROOT / "other.key", input="".join(f"line {i}\n" for i in range(200)))
need(new.put("own", query="?wait=9s")[0] == 200, "the new outbox did not pay")
if "--control" in sys.argv:
    cluster.must("backup", ROOT / "backup")
new.stop(signal.SIGTERM)
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
    v.data.with_suffix(".journal").unlink(missing_ok=True)
known = cluster.weir("restore", "--help").stdout
cluster.must("restore", ROOT / "backup", "--config", cluster[0].config,
             *[flag for flag in ("--confirm-keys", "--confirm-members", "--token-sha256=" + hashlib.sha256(cluster.token.encode()).hexdigest()) if flag.split("=")[0] in known])
for v in cluster:
    v.start()
need(cluster.whole() and old.start(program=WEIR_0_4_0), "the restored cluster did not come up")
date_anew()
need(old.put("sale-1", b"pay 12.50", "?wait=30s", timeout=40)[0] == 200, "the old outbox did not pay")
for i in range(12):
    need(old.put(f"other-{i}", query="?wait=9s")[0] == 200, "the old outbox did not pay")
    time.sleep(1)
need(new.start() and wait(lambda: new.status().get("epoch") != 1, 20), "the new outbox did not come back")
code, _ = new.put("sale-1", b"pay 12.50", "?wait=5s")
paid = times_in_log(cluster)["pay 12.50"]
want(paid == 1, f"the repeat got {code} and sale-1 is paid {paid} times; the new outbox's problems are {new.status()['problems']}")
finish(f"the repeat got {code}, and the sale is paid once")
