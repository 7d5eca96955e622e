"""Commands and trims work with full disks (C19), and a minority's slow disks leave the pace to the majority (C17).

One follower has 30 MiB free, and the other's syncs take 8 s. The leader and the full follower could commit a trim at once.
    --control   the slow follower is stopped instead
"""
from lab import *

cluster = Cluster(3, lab={})
for v in cluster:
    v.data = small_disk(ROOT / v.name, 600) / "data"
    v.configure(data=str(v.data))
cluster.found().fill(20)
need(cluster.whole(), "the cluster is not whole")
leader = cluster.leader()
full, slow = [v for v in cluster if v is not leader]
slow.stop() if "--control" in sys.argv else slow.faults(sync_micros=8 * 10**6)
need(cluster.write(among=[leader])["outcome"] == "committed", "a write failed beside one slow disk")
time.sleep(6)
tool("fallocate", "-l", shutil.disk_usage(full.data).free - (30 << 20), full.data.parent / "junk")
time.sleep(2)
seen, end = collections.Counter(), time.monotonic() + 20
def write():
    while time.monotonic() < end:
        seen[leader.write().get("reason", "committed")] += 1
        time.sleep(0.2)
writer = threading.Thread(target=write)
writer.start()
time.sleep(4)
began = time.monotonic()
done = run(cluster, ["timeout", "35"], "trim", "--through", 10, "--yes", "--endpoint", leader.url)
took = time.monotonic() - began
writer.join()
said = f"`weir trim` exited with {done.returncode} after {took:.1f} s {done.stderr.strip()[-120:]}, and writes got {dict(seen)}"
want(done.returncode == 0 and took < 5, said)
finish(said)
