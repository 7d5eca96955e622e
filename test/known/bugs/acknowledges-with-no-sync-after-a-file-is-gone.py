"""A closed log file is moved out of a follower's folder, whose syncs take 300 ms. It must exit before it acknowledges anything more.

    --retry     the validator is the only one, and is sent retries of a write that it has committed
    --control   the validator is the only one, and is sent new writes
"""
from lab import *

alone = "--retry" in sys.argv or "--control" in sys.argv
cluster = Cluster(1 if alone else 3, lab={"segment_bytes": 32768}).found()
cluster.fill(200, 500)
counts = []
for _ in range(4):
    need(cluster.whole(), "the cluster is not whole")
    leader = cluster.leader()
    v = leader if alone else next(v for v in cluster if v is not leader)
    need(wait(v.ready, 20), "the validator takes no writes")
    alone or v.faults(sync_micros=300_000)
    earlier = cluster.write()["id"]
    time.sleep(0.7 + random.random() / 2)
    file = sorted(v.data.glob("log-segment-*"))[1]
    file.rename(v.folder / file.name)
    acknowledged, end = 0, time.monotonic() + 5
    while v.alive() and time.monotonic() < end:
        acknowledged += v.write(id=earlier if "--retry" in sys.argv else None, timeout=1)["outcome"] == "committed"
    need(not v.alive(), "the validator did not exit")
    counts.append(acknowledged)
    (v.folder / file.name).rename(file)
    v.start()
want(not any(counts), f"the validator acknowledged {counts} writes that were sent after its file had gone")
finish("it acknowledged nothing more")
