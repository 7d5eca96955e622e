"""The leader's and a follower's syncs take 6 s, while the other follower keeps being restarted. It then stays down, and the disks
recover. Those two are a healthy majority, and must commit within 5 s of their last slow sync. With --control no disk is slow.
Three clusters try it, since it depends on when the last election began."""
from concurrent.futures import ThreadPoolExecutor
from lab import *

SYNC = 0.002 if "--control" in sys.argv else 6


def outage(cluster, seconds):
    need(cluster.whole(), "the cluster did not become whole")
    leader = cluster.leader()
    candidate, other = (v for v in cluster if v is not leader)
    for v in leader, other:
        v.faults(sync_micros=int(SYNC * 1e6), mute=[each.name for each in cluster if v is leader and each is not v])
    time.sleep(2)
    leader.faults(sync_micros=int(SYNC * 1e6))
    for _ in range(seconds // 4):
        candidate.stop()
        candidate.start()
        time.sleep(4)
    candidate.stop()
    for v in leader, other:
        v.faults(sync_micros=2000)
    recovered = time.monotonic() + SYNC
    cluster.write(among=[leader, other], seconds=40)
    return max(time.monotonic() - recovered, 0)


clusters = [Cluster(3, lab={"sync": "2ms"}, name=name).found() for name in "abc"]
waits = list(ThreadPoolExecutor().map(outage, clusters, [12, 20, 28]))
figure = f"with a healthy majority, three clusters committed nothing for {', '.join(f'{seconds:.0f}' for seconds in waits)} s"
want(max(waits) < 5, figure)
finish(figure)
