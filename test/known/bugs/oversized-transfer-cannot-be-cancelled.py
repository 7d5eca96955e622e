"""A proxy refuses a transfer as too large, so no validator ever sees it. DELETE must cancel it, and so free those behind it."""
from lab import *

cluster = Cluster(1).found()
proxy = Proxy(cluster)
proxy.before = lambda path, body: (413, {}, b"too large") if len(body) > 10_000 else None
box = Outbox(cluster, "--endpoint", proxy.url)
need(box.start() and box.put("large", os.urandom(20_000))[0] == box.put("next")[0] == 202, "the outbox did not take the transfers")
need(wait(lambda: '"large"' in " ".join(box.status()["problems"]), 20), "the outbox did not name the transfer")
code, answer = box.cancel("large")
want(code == 200 and box.drained(5), f"DELETE answered {code} {answer.get('reason')}, and the transfer behind it is {box.get('next')['state']}")
finish("the transfer was cancelled, and the next one committed")
