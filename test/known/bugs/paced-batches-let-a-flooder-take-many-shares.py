"""A steady rush of 150 gateways, whose share is ten writes a second. They obey every hint, and send eight writes in each request. The leader expects
a new fair rate to show within a write or two, and so raises it tenfold before their next requests come, and then cuts it, every two seconds.
A gateway that ignores the hints follows each rise at once, and gets several times the share of the others.

With --control they send each write by itself, at the same pace."""
from rush import *

SETTLED, END, COUNT = 10, 35, 150
cluster = found(Cluster(3, lab={"sync": "4ms", "mib_per_s": 0.4}))
group = lambda name, **keys: {"name": name, "size": 160, "to": END} | keys
rush = Rush(cluster, [group("obedient", mode="obey", count=COUNT, batch=1 if "--control" in sys.argv else 8, window=2),
                      group("flooder", mode="once", count=1, rate=500, batch=12, window=64), group("light", mode="once", count=40, rate=1, window=8)])
rush.report()
rush.timeline(5)
obedient, flooder, light = (rush.total(name, SETTLED, END) for name in ("obedient", "flooder", "light"))
leaders = [s for at, views in rush.polls if SETTLED <= at < END for s in views.values() if s.get("phase") == "leader"]
need_pace(len({s["term"] for s in leaders}) == 1, "the leader changed")
need_pace(obedient["committed"] and 0 < flooder["committed"] < flooder["sent"] / 2, "the cluster was not in a rush")
rates = sorted(s["flow"]["fair_bytes_per_s"] for s in leaders)
times = flooder["committed"] / (obedient["committed"] / COUNT)
figure = (f"the flooder got {times:.1f} times an obedient gateway's share; the fair rate ran from {rates[len(rates) // 10]:.0f} to {rates[-len(rates) // 10]:.0f} "
          f"bytes a second; {1 - light['committed'] / light['sent']:.1%} of light gateways' writes were refused")
want(times < 2, figure)
finish(figure)
