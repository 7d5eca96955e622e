"""Ten writes of 16 kB a second, about 1% of what the disks' 11 MiB/s can carry. After 8 s every sync takes 200 ms and not 2.
The load still fits many times over, so it must be taken. With --control the same bytes come as small writes."""
from rush import *

SIZE, END = 160 if "--control" in sys.argv else 16_000, 50
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 11}))
rush = Rush(cluster, [{"name": "light", "mode": "once", "count": 250, "rate": 640 / (SIZE + 90), "size": SIZE, "window": 32, "to": END}])
rush.at(8)
for v in cluster:
    v.faults(sync_micros=200_000, mib_per_s=11)
rush.report()
total = rush.total("light", END - 20)
part = total["committed"] / total["sent"]
figure = f"22 to 42 s after syncs slowed to 200 ms, {part:.0%} of the writes of {SIZE} bytes were taken"
want(part > 0.9, figure)
finish(figure)
