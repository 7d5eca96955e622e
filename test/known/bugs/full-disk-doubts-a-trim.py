"""A validator that is short of space hears of a trim that it cannot apply, and restarts beside a voter that has not heard of it.
It must say that the records are trimmed. It needs a race. With --control its disk has room."""
from lab import *

cluster = Cluster(5, lab={"segment_bytes": 1 << 20})
for v in cluster:
    v.data = small_disk(ROOT / f"{v.name}-disk", 300) / "data"
    v.configure(data=str(v.data))
cluster.found("--max-backlog-bytes", "8MiB")
need(cluster.whole(), "the cluster did not come up")
cluster.fill(60, 200000)
time.sleep(6)  # for a checkpoint
leader = cluster.leader()
full, unaware = [v for v in cluster if v is not leader][:2]
unaware.stop()
if "--control" in sys.argv:
    leader.faults(mute_bulk=[full.name])
else:
    free = os.statvfs(full.data)
    tool("fallocate", "-l", free.f_bavail * free.f_frsize - (30 << 20), full.data.parent / "other")
    time.sleep(2)
cluster.must("trim", "--through", 50, "--yes")
time.sleep(1)
for v in cluster:
    v.alive() and v.stop()
full.start(), unaware.start()
time.sleep(4)
code, answer = full.call("/v1/records?from=1&limit=1&min_position=1")
want(code != 503, f"{full.name} refused the read: {answer.get('message')}")
finish(f"the read got {code}")
