"""In a rush, every disk's syncs take 700 ms, then 150 ms, and then 2 ms. The leader must follow within seconds, but long after the disks
are well it still keeps a queue that was sized for the slowest syncs.

With --control the syncs go from 700 ms straight to 2 ms."""
from rush import *

BETTER, WELL, END = 20, 35, 52
cluster = found(Cluster(3, lab={"sync": "700ms", "mib_per_s": 2}))
rush = Rush(cluster, [{"name": "heavy", "mode": "obey", "count": 100, "size": 500, "batch": 8, "window": 16, "to": END}])
for at, micros in [(BETTER, 150_000)] * ("--control" not in sys.argv) + [(WELL, 2000)]:
    rush.at(at)
    for v in cluster:
        v.faults(sync_micros=micros, mib_per_s=2)
rush.report()
delays = [s["flow"]["commit_delay_ms"] for at, views in rush.polls if WELL + 9 <= at < END for s in views.values() if s.get("phase") == "leader"]
need(delays, "the leader gave no status")
figure = f"9 to 17 s after syncs fell to 2 ms, commits took {sum(delays) / len(delays):.0f} ms on average"
want(sum(delays) / len(delays) < 200, figure)
finish(figure)
