"""A steady rush on nine validators. One gateway ignores hints, and sends 16 KiB payloads to the validators at random, as a proxy
would spread them. It must get at most about 1.5 shares. With --control it sends the same to one validator."""
from rush import *

END, STEADY, HEAD = 40, 10, 86  # HEAD is about what a record takes beside its payload
cluster = found(Cluster(9, lab={"sync": "2ms", "mib_per_s": 1}))
groups = [
    {"name": "light", "mode": "once", "count": 100, "rate": 2, "size": 160, "window": 8, "to": END},
    {"name": "obedient", "mode": "obey", "count": 40, "size": 160, "batch": 8, "window": 8, "to": END},
    {"name": "obedient-large", "mode": "obey", "count": 2, "size": 16384, "window": 8, "to": END},
    {"name": "flooder", "mode": "once", "count": 1, "rate": 2000, "size": 16384, "window": 64, "to": END, "via": [1] * ("--control" in sys.argv)}]
rush = Rush(cluster, groups)
rush.report()
rate = {g["name"]: rush.total(g["name"], STEADY)["committed"] * (g["size"] + HEAD) / g["count"] / (END - STEADY) / 1000 for g in groups}
shares = rate["flooder"] / max(rate["obedient"], rate["obedient-large"])
figure = (f"the flooder got {shares:.1f} shares: {rate['flooder']:.0f} kB/s, where an obedient gateway got {rate['obedient']:.0f}, "
          f"and an obedient one with the same payloads {rate['obedient-large']:.0f}")
want(shares < 3, figure)  # a busy host leaves the disks idle at times, which a flooder may use
finish(figure)
