"""A follower's file system has no free inode, and another program holds its reserve files open, so giving them up frees none.
It must still delete its files after a trim. With --control nothing holds them."""
from lab import *

cluster = Cluster(lab={"segment_bytes": 1 << 16, "index_span": 16})
for v in cluster:
    v.data = small_disk(ROOT / v.name, 600) / "data"
    v.configure(data=str(v.data))
cluster.found().fill(100, 16_000)
need(cluster.whole(), "the cluster is not whole")
time.sleep(6)  # for a checkpoint
leader = cluster.leader()
full = next(v for v in cluster if v is not leader)
held = [open(file) for file in full.data.glob("reserve-*") if "--control" not in sys.argv]
inodes = os.statvfs(full.data)
tool("mount", "-o", f"remount,nr_inodes={inodes.f_files - inodes.f_ffree + 100}", full.data.parent)
subprocess.run(["touch", *(full.data.parent / f"junk-{n}" for n in range(200))], stderr=subprocess.DEVNULL)  # as many as fit
oldest = min(full.data.glob("log-segment-*"))
cluster.must("trim", "--through", 80, "--yes", "--endpoint", leader.url)
deleted = wait(lambda: not oldest.exists(), 10)
tool("mount", "-o", "remount,nr_inodes=10000", full.data.parent)
later = "did" if wait(lambda: not oldest.exists(), 30) else "still did not"
want(deleted, f"it deleted nothing in 10 s, and {later} once it had inodes")
finish("it deleted its files")
