"""Before the upgrade is over, `weir retention --max-bytes` goes through a proxy whose next validator lags. It must leave the other limit alone.

The validators run release 0.2.0, and the command is the present one. The proxy gives its two reads to two validators.
With --control it keeps to the lagging validator.
"""
import cluster as cluster_module
from lab import *

control = "--control" in sys.argv

cluster_module.WEIR = OLD_WEIR
cluster = Cluster(3, lab={"sync": "1ms"}).found()  # a lab only for the slow link
need(cluster.whole(), "the cluster did not come up")
leader = cluster.leader()
behind = next(v for v in cluster if v is not leader)
cluster.must("retention", "--max-bytes", "2TB", "--max-age", "8s", "--yes")
need(wait(lambda: behind.status()["retention"].get("max_seconds"), 5), "the limit did not reach the follower")
cluster_module.WEIR = WEIR
proxy, fixed = Proxy(cluster), {v.name: Proxy([v]) for v in (leader, behind)}


def forward(method, path, body, headers):
    """Of all the orders that a busy round robin can give, this is the one in which the status comes from the lagging validator."""
    return fixed[behind.name if control or path.startswith("/v1/status") else leader.name].forward(method, path, body, headers)


proxy.forward = forward
leader.faults(peer_delay_micros={behind.name: 350_000})
cluster.must("retention", "--max-age", "0", "--endpoint", leader.url)
cluster.must("retention", "--max-bytes", "3TB", "--yes", "--endpoint", proxy.url)
leader.faults()
time.sleep(1)
now = cluster.leader().status()["retention"]
cluster.fill(20)
wait(lambda: leader.status()["first_position"] > 20, 25)
first = leader.status()["first_position"]
want(not now.get("max_seconds"), f"`weir retention --max-bytes 3TB` brought back a limit by age that had been removed, which then deleted {first - 1} of 20 records")
finish("the removed limit stayed removed")
