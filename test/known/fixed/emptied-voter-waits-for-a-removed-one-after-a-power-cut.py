"""In a log that was once restored and has replaced a validator, a power cut that costs one disk stops the cluster, though all three run.

With --control no validator was ever replaced.
"""
from lab import *

cluster = Cluster(3).found()
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
restore(cluster, ROOT / "backup")
if "--control" not in sys.argv:
    old, new = cluster[0], Validator(cluster, "v4", next(ports))
    cluster.must("init", "--dir", cluster.folder, "--add", f"v4=127.0.0.1:{new.port}")
    new.start()
    cluster.must("validator", "add", "v4", f"127.0.0.1:{new.port + 2}")
    cluster.append(new)
    need(cluster.whole(), "v4 did not join")
    cluster.must("validator", "remove", old.name)
    cluster.remove(old)
    need(cluster.whole(), "v1 did not leave")
    old.stop(signal.SIGTERM)
cluster.fill(5)

for v in cluster:
    v.stop()
for marker in pathlib.Path("/dev/shm").rglob("*.marker"):
    marker.unlink()
shutil.rmtree(cluster[0].data)
for v in cluster:  # "Start the missing voters if you can, even with empty folders."
    v.start()
answer = cluster.write(seconds=65)
need(all(v.alive() for v in cluster), "a validator exited")
status = cluster.weir("status").stdout
print(status)
want(answer["outcome"] == "committed", f"all three have run for 65 s, two with whole disks, and a write gets {answer.get('reason')}: {status.splitlines()[0]}")
finish("the cluster resumed")
