"""Two copies of a backup are restored, on two hosts, the first time under a clock that is an hour ahead of the second's. The later restore must win.

The first restore gets its epoch from --epoch-above, which stands in for that clock. With --control it gets none.
"""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
shutil.copytree(ROOT / "backup", ROOT / "fetched")
first = restore(cluster, ROOT / "fetched", *([] if control else ["--epoch-above", int(time.time() + 3600) * 1000]))
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
cluster.must("restore", ROOT / "backup", "--config", cluster[1].config)
for v in cluster:
    v.start()
paid = [cluster.write(b"paid") for _ in range(20)]
need(all(answer["outcome"] == "committed" for answer in paid), "the second restore took no writes")
second = cluster[0].call("/v1/info")[1]["epoch"]
want(second > first, f"the later restore got a lower epoch, by {(first - second) // 1000} s")
finish("the later restore has the higher epoch")
