"""A worker that stores its own cursor has read ten records. An operator moves its consumer back to position 4, and is told that it was resumed.
The worker must read again from there, or be stopped.

With --control the worker stores no cursor. With --old the program is release 0.6.0."""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_6_0
cluster = Cluster(1).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(10)
post = lambda route, **fields: cluster[0].call(f"/v1/consumers/{route}", {"consumer": "books", "shard": 0} | fields)
status, lease = post("claim", worker="w")
need(status == 200, f"the claim got {lease}")
stored = cluster[0].call(f"/v1/records?shard=0/1&cursor={lease['cursor']}")[1]["cursor"]
need(post("save", epoch=lease["epoch"], fence=lease["fence"], cursor=stored)[0] == 200, "the save failed")
answer = cluster.must("consumer", "resume", "books", "--from", 4).strip()
status, lease = post("claim", worker="w", **({} if "--control" in sys.argv else {"cursor": stored}))
if status != 200:
    need(lease["reason"] == "consumer_stopped", f"the claim got {lease}")
    status, lease = post("claim", worker="w", cursor=lease["cursor"])
    need(status == 200, f"the cursor that the refusal named got {lease}")
first = cluster[0].call(f"/v1/records?shard=0/1&cursor={lease['cursor']}")[1]["records"][:1]
want([r["position"] for r in first] == [4], f"the command said {answer!r}, and the worker went on from {lease['cursor']} with no error")
finish("the worker read again from position 4")
