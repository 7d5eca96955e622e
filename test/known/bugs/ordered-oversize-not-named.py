"""A proxy does not take one large transfer of an ordered outbox. `problems` must name it. --control leaves out --ordered."""
from lab import *

cluster = Cluster(3).found()
proxy = Proxy(cluster)
proxy.before = lambda path, body: (413, {}, b"too large") if len(body) > 20_000 else None
box = Outbox(cluster, "--endpoint", proxy.url, *["--ordered"] * ("--control" not in sys.argv))
need(box.start(), "the outbox did not start")
for reference, size in ("small-1", 10), ("the-large-one", 50_000), ("small-2", 10):
    need(box.put(reference, b"x" * size)[0] in (200, 202), f"{reference} was not accepted")
named = wait(lambda: "the-large-one" in str(box.status()["problems"]), 20)
status = box.status()
want(named, f"after 20 s, {status['waiting']} transfers wait behind a proxy's 413, and the problems are {status['problems']}")
finish(f"the problems are {status['problems']}")
