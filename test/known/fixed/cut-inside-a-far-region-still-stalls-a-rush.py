"""Nine validators in three regions have lost one region and one more voter, so the five others are all needed. In a rush, one follower of the far region then loses
its links to its two neighbours. The leader still reaches it, but the rush nearly stops for 5 to 18 s before it is fed from outside its region.

--one-link cuts it from only one neighbour. In the control it is a follower of the leader's own region that loses its links to two others."""
from lab import *
from rush import Rush, found

regions = {f"v{i + 1}": ("fra", "ams", "lon")[i // 3] for i in range(9)}
far = lambda v: [name for name, region in regions.items() if region != regions[v.name]]
cluster = Cluster(len(regions), lab={})
for v in cluster:
    v.configure(regions=regions, lab={"sync": "4ms", "mib_per_s": 2, "peer_delays": dict.fromkeys(far(v), "8ms")})
found(cluster).must("leader", "prefer", "fra")
cluster.leader(cluster[:3], 30)
cluster.must("leader", "move", "v1")
for v in cluster[2:3] + cluster[6:]:
    v.stop()
group = lambda name, **keys: {"name": name, "to": 36, "size": 200, "via": [0]} | keys
rush = Rush(cluster, [group("light", mode="once", count=100, rate=1, window=4), group("heavy", mode="obey", count=20, batch=32, window=8)])
rush.at(8)
lonely, others = cluster[1 if "--control" in sys.argv else 3], cluster[4:5 if "--one-link" in sys.argv else 6]
for v, muted in [(lonely, others)] + [(other, [lonely]) for other in others]:
    v.faults(sync_micros=4000, mib_per_s=2, peer_delay_micros=dict.fromkeys(far(v), 8000), mute=[other.name for other in muted])
rush.report()

rates = [sum(rush.total(name, t, t + 1)["committed"] for name in ("light", "heavy")) for t in range(36)]
before = sum(rates[3:8]) / 5
need(before > 3000, f"only {before:.0f} writes a second committed before the cut")
print("each second from the cut:", *map(int, rates[8:]))
slow = sum(rate < before / 5 for rate in rates[8:])
figure = f"for {slow} s after the cut, commits were under a fifth of the {before:.0f} a second before"
want(slow <= 3, figure)
finish(figure)
