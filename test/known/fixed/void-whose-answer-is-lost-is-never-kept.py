"""A transfer waits at an outbox that is cut off until it is older than --max-age. Its repeat at the other outbox commits a void, whose answer is lost.
The next repeat gets 409 `cancelled`, so the caller pays under a new reference. But that outbox has not stored the void, and does not send it
again after a restore. The first outbox returns only after the second has recovered. The sale must be paid once.

With --control no answer is lost."""
import outbox as library
from lab import *

cluster = Cluster(3, lab={"outbox_turn": "4s"}).found()
lines = Proxy(cluster), Proxy(cluster)
first, second = (Outbox(cluster, "--endpoint", line.url, "--check-every", "3s", "--max-age", "20s", name=name) for line, name in zip(lines, ("first", "second")))
began = time.monotonic()
for outbox in first, second:
    need(outbox.start() and outbox.put(f"hello-{outbox.port}", query="?wait=10s")[0] == 200, f"an outbox does not work: {outbox.last_words()}")
cluster.must("backup", ROOT / "backup")
lines[0].before = lambda path, body: (502, {}, b"bad gateway")
need(first.put("sale-1", b"pay 12.50")[0] == 202, "the first outbox did not take the transfer")
time.sleep(max(0, began + 22 - time.monotonic()))

if "--control" not in sys.argv:
    lines[1].after = lambda path, *answer: None if path.startswith("/v1/writes") else answer
    need(second.put("sale-1", b"pay 12.50")[0] == 503, "the repeat was not left open")
    lines[1].after = lambda path, *answer: answer
code, answer = wait(lambda: (got := second.put("sale-1", b"pay 12.50"))[0] in (409, 410) and got, 20) or (0, {})
need(code, "the repeat got no final answer")
need(any(r.get("void") for r in records(cluster)), "the log has no void")
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
need(second.put("sale-1-again", b"pay 12.50", "?wait=10s")[0] == 200, "the sale was not paid under its new reference")

restore(cluster, ROOT / "backup")
recovered = lambda o: (s := o.status()).get("epoch") == cluster.epoch and s["waiting"] + s["cancelling"] == 0
need(wait(lambda: recovered(second), 40), "the second outbox did not recover")
lines[0].before = lambda path, body: None
need(wait(lambda: recovered(first), 40), "the first outbox did not recover")
time.sleep(4)
paid = times_in_log(cluster)["pay 12.50"]
want(paid == 1, f"the name got {code} {answer['reason']}, and the sale is now paid {paid} times; the outboxes' problems: {[o.status()['problems'] for o in (first, second)]}")
finish(f"the name got {code} {answer['reason']}, and the sale is paid once")
