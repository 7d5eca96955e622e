"""A gateway's deadline is taken away, and its outbox's check-ins get no answer for a while, as in a flood. Its writes still pass. It goes on sending the
newest first, so a refund commits before its charge. No answer to a write says that a deadline is gone.

With --control the check-ins pass."""
from lab import *

cluster = Cluster(1).found()
cluster.must("gateway", "deadline", "shop", "1h")
line = Proxy(cluster)
box = Outbox(cluster, "--endpoint", line.url)
need(box.start() and box.put("hello", query="?wait=30s", timeout=40)[0] == 200, f"the outbox does not work: {box.last_words()}")
need(wait(lambda: box.status().get("deadline_ms"), 60), "the outbox did not hear of the deadline")
if "--control" not in sys.argv:
    line.before = lambda path, body: (502, {}, b"bad gateway") if "check-in" in path else None
cluster.must("gateway", "deadline", "shop", "off")
transfers = [{"reference": name, "created": CREATED, "payload": base64.b64encode(name.encode()).decode()} for name in ("charge", "refund")]
need_pace(box.call("POST", "/v1/outbox?wait=30s", json.dumps({"transfers": transfers}), timeout=40)[0] == 200, "the sale was not paid")
log = [r["payload"].decode() for r in records(cluster)][1:]
want(log == ["charge", "refund"], f"the log holds {log}")
finish("the charge came before its refund")
