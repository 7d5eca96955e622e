"""A follower whose disk has no room even for an empty file deletes its files for a trim, and crashes before it has room. It restarts
beside a voter that never heard of the trim, and must still call those records trimmed. With --control there is room for an empty file."""
from lab import *

cluster = Cluster(5, lab={"segment_bytes": 1 << 16, "index_span": 16})
for v in cluster:
    v.data = small_disk(ROOT / v.name, 600) / "data"
    v.configure(data=str(v.data))
cluster.found().must("retention", "--remember-ids", 0, "--yes")  # or it would wait for room to store the IDs
cluster.fill(100, 16_000)
need(cluster.whole(), "the cluster is not whole")
time.sleep(6)  # for a checkpoint
leader = cluster.leader()
full, unaware, *others = [v for v in cluster if v is not leader]
unaware.stop()
tool("fallocate", "-l", shutil.disk_usage(full.data).free - (30 << 20), full.data.parent / "junk")
time.sleep(2)
for v in leader, *others:
    v.faults(mute_bulk=[full.name])
held = [open(file) for file in full.data.iterdir() if file.is_file()]  # so that deleting them frees no inode before the crash
if "--control" not in sys.argv:
    inodes = os.statvfs(full.data)
    tool("mount", "-o", f"remount,nr_inodes={inodes.f_files - inodes.f_ffree + 1}", full.data.parent)  # one is needed before any file is deleted
oldest = min(full.data.glob("log-segment-*"))
cluster.must("trim", "--through", 80, "--yes", "--endpoint", leader.url)
need(wait(lambda: not oldest.exists(), 10), f"the full follower deleted nothing: {full.last_words()}")
time.sleep(0.5)
for v in full, leader, *others:
    v.stop()
tool("mount", "-o", "remount,nr_inodes=10000", full.data.parent)
full.start(), unaware.start()
reason = lambda: full.call("/v1/records?from=1&min_position=1")[1].get("reason")
need(wait(reason, 30), "the follower did not start")
wait(lambda: reason() == "trimmed", 4)
need(reason() in ("trimmed", "repairing"), f"a read got {full.call('/v1/records?from=1&min_position=1')}")
figure = f"a read of a trimmed record got {reason()}"
want(reason() == "trimmed", figure)
finish(figure)
