"""A write is acknowledged only once a majority of the validators have it, after a restore too.

Five validators are restored, and three have joined so far. One of those stops, so two of five run.
With --control the cluster is in the same state without a restore: two validators have lost their disks and are not back yet, and a third stops.
"""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(5).found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(10)
cluster.must("backup", ROOT / "backup")
for v in cluster[3:] if control else cluster:
    v.stop()
    shutil.rmtree(v.data)
if not control:
    cluster.must("restore", ROOT / "backup", "--config", cluster[0].config)
    for v in cluster[:3]:
        v.start()
need(cluster.write(among=cluster[:3], seconds=30)["outcome"] == "committed", "three of five took no write")

cluster[2].stop()
answer = cluster.write(among=cluster[:2], seconds=6)
if answer["outcome"] != "committed":
    finish(f"with two of five validators running, the write was {answer['outcome']}")
print(cluster.weir("status").stdout.splitlines()[0])

for v in cluster[:2]:  # a minority lose their disks, and the majority all run
    v.stop()
    shutil.rmtree(v.data)
held = json.loads(cluster.must("verify", cluster[2].data, "--json"))["last_position"]
want(False, f"position {answer['position']} was acknowledged with two of five validators running; after those two lost their disks, the best folder left ends at {held}")
finish("")
