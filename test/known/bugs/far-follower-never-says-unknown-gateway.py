"""A write of an unregistered gateway is `invalid`, with 401 `unknown_gateway`, and so is a wrong token (api: Outcomes, Errors).

Three healthy validators are each a round trip of 270 ms from the others. With --control, it is 40 ms."""
from lab import *

cluster = Cluster(3, lab={"delay": "20ms" if "--control" in sys.argv else "135ms"}).found()
cluster.fill(2)
need(cluster.whole(), "the cluster is not whole")
leader = cluster.leader()
follower = next(v for v in cluster if v is not leader)
need(cluster.write(among=[follower])["outcome"] == "committed", "the follower takes no writes")
writes = [follower.call("/v1/write", cluster.sign(new_id(), b"x") | {"gateway": "shpo"})[1].get("reason") for _ in range(10)]
cluster.token = "weir_WRONG"
reads = [follower.call("/v1/records")[1].get("reason") for _ in range(10)]
want("unknown_gateway" in writes, f"a current follower answered all 10 writes of a mistyped gateway with {sorted(set(writes))}")
want("unauthorized" in reads, f"it answered all 10 reads with a wrong token with {sorted(set(reads))}")
finish("the follower says unknown_gateway and unauthorized")
