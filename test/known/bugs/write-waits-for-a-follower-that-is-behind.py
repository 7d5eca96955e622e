"""A follower's disk is full, so it is behind, and still takes writes. `weir write --wait 2s` reaches it through a proxy
that says nothing of resends, and must commit.

With --control the proxy says `Weir-Proxy: once`.
"""
from lab import *

cluster = Cluster(3, lab={}).found()
need(cluster.whole(), "the cluster did not come up")
leader = cluster.leader()
full = next(v for v in cluster if v is not leader)
full.faults(disk_full=True)
behind = lambda: leader.write(os.urandom(200_000))["outcome"] == "committed" and full.call("/v1/records?from=1&limit=1")[0] == 503
need(wait(behind, 60), "the follower did not fall behind")
need(full.write()["outcome"] == "committed", "the follower takes no writes")
proxy = Proxy([full])
plain = proxy.forward
if "--control" in sys.argv:
    proxy.forward = lambda method, path, body, headers: plain(method, path, body, headers | {"Weir-Proxy": "once"})
done = cluster.weir("write", "sale", "--endpoint", proxy.url, "--wait", "2s")
want(done.returncode == 0, f"the command exited with {done.returncode}")
finish("the write committed")
