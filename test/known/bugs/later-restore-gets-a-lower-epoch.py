"""One backup is restored twice, on two hosts, the first time under a clock that is an hour ahead of the second's. The later restore must win.

The first restore gets its epoch from --epoch-above, which stands in for that clock. With --control it gets none.
"""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
first = restore(cluster, ROOT / "backup", *([] if control else ["--epoch-above", int(time.time() + 3600) * 1000]))
straggler = cluster.pop()
straggler.stop()
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
cluster.must("restore", ROOT / "backup", "--config", cluster[1].config)
for v in cluster:
    v.start()
paid = [cluster.write(b"paid") for _ in range(20)]
need(all(answer["outcome"] == "committed" for answer in paid), "the second restore took no writes")
second = cluster[0].call("/v1/info")[1]["epoch"]
straggler.start()  # on its folder from the first restore, where it should exit and say why
wait(lambda: not straggler.alive() or not any(v.alive() for v in cluster), 10)
time.sleep(1)
dead = [v.name for v in cluster if not v.alive()]
want(second > first, f"the later restore got a lower epoch, by {(first - second) // 1000} s")
want(not dead, f"a validator on its folder from the earlier one stopped {dead}, which had acknowledged {len(paid)} writes")
finish("the later restore has the higher epoch, and the old folder exits")
