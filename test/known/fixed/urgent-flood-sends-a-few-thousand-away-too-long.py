"""An urgent gateway floods a cluster that commits about 2,000 writes a second. 6,000 ordinary gateways wait, which it could serve in 3 s. They must try
again about every 5 s, but are told to stay away several times as long, and the cluster idles after the flood.

In the control only 600 wait."""
from rush import *

BEGIN, END, waiting = 6, 32, 600 if "--control" in sys.argv else 6000
cluster = found(Cluster(3, lab={"sync": "4ms", "mib_per_s": 0.5}))
rush = Rush(cluster, [{"name": "ordinary", "mode": "obey", "count": waiting, "size": 160, "to": END},
                      {"name": "urgent", "mode": "obey", "count": 1, "weight": 1000000, "size": 160, "batch": 50, "window": 32, "from": BEGIN, "to": END, "via": [1]}])
rush.report()
rate = sum(rush.total(name, END - 10, END)["committed"] for name in ("ordinary", "urgent")) / 10
need(rate * 5 > waiting, f"only {rate:.0f} writes a second committed")
hints = sorted(second.get("hint", 0) / 1000 for second in rush.result["groups"]["ordinary"][END - 10:END])
figure = f"the cluster could serve the {waiting} waiting gateways in {waiting / rate:.1f} s, and its hints were up to {hints[len(hints) // 2]:.0f} s"
want(hints[len(hints) // 2] < 10, figure)
finish(figure)
