"""Every gateway has the same weight, so the shares must be those of weight 1. Three clusters take the same steady rush,
with all weights at 1500, at 100000 and at 0.01. With --control there is one cluster, and all weights are 1."""
from rush import *

END, STEADY = 45, 20
rushes = {}
for weight in [1] if "--control" in sys.argv else [1500, 100000, 0.01]:
    cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 1}, name=f"w{weight}"))
    common = {"size": 160, "weight": weight, "to": END}
    rushes[weight] = Rush(cluster, [
        {"name": "light", "mode": "once", "count": 200, "rate": 2, "window": 8} | common,
        {"name": "obedient", "mode": "obey", "count": 40, "batch": 4, "window": 8, "from": 3} | common,
        {"name": "flooder", "mode": "once", "count": 4, "rate": 3000, "batch": 20, "window": 32, "from": 3} | common])
figures = []
for weight, rush in rushes.items():
    rush.report()
    light = rush.total("light", STEADY)
    first_try = light["committed"] / light["sent"]
    obedient, flooder = (rush.total(name, STEADY)["committed"] / count / (END - STEADY) for name, count in [("obedient", 40), ("flooder", 4)])
    figures.append(f"with all weights {weight}, light gateways got {first_try:.1%} in at the first try, "
                   f"an obedient gateway {obedient:.1f} writes a second, and a flooder {flooder:.0f} ({flooder / max(obedient, 0.01):.1f} shares)")
    print(figures[-1], flush=True)
    want(first_try > 0.95 and flooder < 2.5 * obedient, figures[-1])  # the manual says 98% and about 1.5
finish("; ".join(figures))
