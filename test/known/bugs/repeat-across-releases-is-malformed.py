"""A repeated command gets its first answer, at any validator. Here the cluster is in the middle of an upgrade from 0.2.0.

The command is the one that `weir retention --max-age 1d` sends until the upgrade is complete.
--control: the repeat goes to a validator of the same release as the first attempt."""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3)
old, also_old, new = cluster
for v in old, also_old:
    v.process = spawn(OLD_WEIR, "serve", "--config", v.config, stderr=subprocess.DEVNULL)
cluster.found()
need(cluster.whole(), "the cluster did not come up")
for seconds, first, second in [(86400, old, also_old)] if control else [(86400, old, new), (2 * 86400, new, old)]:
    command = {"set_retention": {"max_bytes": 0, "max_seconds": seconds}}
    path = "/v1/admin?ticket=" + first.call("/v1/admin?ticket=new", command)[1]["ticket"]
    answer, repeat = first.call(path, command), second.call(path, command)
    print(first.name, answer, "| the same bytes and ticket at", second.name, repeat, "| in force:", second.status()["retention"])
    need(answer[0] == 200, "the command failed")
    want(repeat == answer, f"a command that took effect through {first.name} got {repeat[0]} {repeat[1].get('reason')} when it was repeated at {second.name}")
finish("the repeat got the first answer")
