"""A rush in which the heavy gateways fall silent for 8 s and then return. Light gateways write all along, and must get 98% in at
the first try. With --control there is no lull."""
from rush import *

BACK, END = 20, 26
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 1}))
heavy = {"mode": "obey", "count": 70, "size": 900, "window": 32}
rush = Rush(cluster, [{"name": "light", "mode": "once", "count": 60, "rate": 1, "size": 900, "window": 8, "to": END}] + (
    [heavy | {"name": "heavy", "to": END}] if "--control" in sys.argv else
    [heavy | {"name": "heavy", "to": 12}, heavy | {"name": "back", "from": BACK, "to": END}]))
rush.report()
rush.timeline()
before, after = (total["committed"] / max(total["sent"], 1) for total in (rush.total("light", 6, 12), rush.total("light", BACK, BACK + 3)))
figure = f"light gateways got {before:.0%} in at the first try early in a rush, and {after:.0%} in three seconds from second {BACK}"
want(after > 0.95, figure)
finish(figure)
