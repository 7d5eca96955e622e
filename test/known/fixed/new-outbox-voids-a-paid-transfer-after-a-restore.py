"""A transfer is paid with 200 shortly before it is --max-age old. The newest backup, which lacks it, is restored. The gateway's other replica has
lost its folder and starts on an empty one, and the transfer is repeated there. The void of that too old name must wait 40 s, in which
the outbox that paid sends it again. That one runs throughout, and all settings are the defaults.

With --control the other replica keeps its folder. With --old both outboxes are 0.5.0."""
import outbox as library
from lab import *

program = WEIR_0_5_0 if "--old" in sys.argv else WEIR
cluster = Cluster(3).found()
line = Proxy(cluster)
payer, other = Outbox(cluster, "--endpoint", line.url, name="payer"), Outbox(cluster, name="other")
for box in payer, other:
    need(box.start(program=program) and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
cluster.must("backup", ROOT / "backup")
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 7 * 86400 + 4))
need(payer.put("sale-1", b"pay 12.50", "?wait=9s")[0] == 200, "the transfer was not paid")
time.sleep(4)

other.stop()
for v in cluster:
    v.stop()
if "--control" not in sys.argv:
    other = Outbox(cluster, name="empty")
need(other.start(program=program), "the other replica did not start")
line.before = lambda path, body: (502, {}, b"bad gateway")  # in case its regular check falls before the repeat
restore(cluster, ROOT / "backup")
need(wait(lambda: other.status().get("epoch") == cluster.epoch, 40), "the other replica did not reach the restored log")
other.stop(signal.SIGTERM)  # a start has it ask for the log's time at once
need(other.start(program=program), "the other replica did not start again")
need(payer.status().get("epoch") == 1, "the outbox that paid had its regular check before the repeat")
other.put("sale-1", b"pay 12.50", "?wait=2s")
line.before = lambda path, body: None
code = wait(lambda: (got := other.put("sale-1", b"pay 12.50", "?wait=5s")[0]) not in (0, 202, 503) and got, 70)
need(wait(lambda: (s := payer.status()).get("epoch") == cluster.epoch and not s["waiting"], 60, 0.5), "the outbox that paid did not settle")
want(times_in_log(cluster)["pay 12.50"] == 1, f"sale-1 was answered 200 and nobody cancelled it, but its repeat got {code} and it is not in the log; "
     f"the outbox that paid it calls it {payer.get('sale-1').get('state')}, and its problems are {payer.status()['problems']}")
finish(f"the repeat got {code}, and sale-1 was paid again after the restore")
