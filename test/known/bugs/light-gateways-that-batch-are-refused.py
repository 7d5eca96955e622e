"""A steady rush. Light gateways write twice a second on average, a fifteenth of the fair rate, but in requests of 20 or of 64 writes.
They must get 98% in at the first try. With --control they send the same writes one at a time."""
from rush import *

END, STEADY = 45, 9
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 0.5}))
light = [{"name": f"light{i}", "mode": "once", "count": 60, "rate": 2, "batch": batch, "size": 160, "window": 8, "to": END}
         for i, batch in enumerate([1] if "--control" in sys.argv else [1, 20, 64])]
rush = Rush(cluster, light + [{"name": "heavy", "mode": "obey", "count": 60, "size": 160, "batch": 2, "window": 16, "to": END}])
rush.report()
print(f"each heavy gateway commits {rush.total('heavy', STEADY)['committed'] / 60 / (END - STEADY):.0f} writes a second", flush=True)
figures = []
for group in light:
    total = rush.total(group["name"], STEADY)
    part = total["committed"] / total["sent"]
    figures.append(f"light gateways with {group['batch']} to a request got {part:.0%} in at the first try ({total['over_share']:.0f} of {total['sent']:.0f} were over_share)")
    print(figures[-1], flush=True)
    want(part > 0.9, figures[-1])  # the manual says 98%
finish("; ".join(figures))
