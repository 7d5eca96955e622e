"""Ten writes of 64 kB a second, about 6% of what the disks' 11 MiB/s can carry. After 8 s every sync takes a second and not 2 ms.
The load still fits many times over, so it must be taken. With --control the syncs take 200 ms."""
from rush import *

SIZE, END = 64_000, 50
SYNC = 200 if "--control" in sys.argv else 1000
cluster = found(Cluster(3, lab={"sync": "2ms", "mib_per_s": 11}))
rush = Rush(cluster, [{"name": "light", "mode": "once", "count": 250, "rate": 2560 / (SIZE + 90), "size": SIZE, "window": 32, "to": END}])
rush.at(8)
for v in cluster:
    v.faults(sync_micros=SYNC * 1000, mib_per_s=11)
rush.report()
total = rush.total("light", END - 20)
part = total["committed"] / total["sent"]
figure = f"22 to 42 s after syncs slowed to {SYNC} ms, {part:.0%} of the writes of {SIZE} bytes were taken"
want(part > 0.99, figure)
finish(figure)
