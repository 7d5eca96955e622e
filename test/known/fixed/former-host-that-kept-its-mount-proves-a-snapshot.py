"""Below level 6, v1 runs on another host and takes a write, while its volume stays mounted on the first. It then starts there on the folder as it was
at the move, while v2 is down. The write must survive.

With --control the former host has been rebooted."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(3)
v1, v2, v3 = c
c.found()
need(c.whole(), "the cluster did not become whole")
c.fill(5)

library.WEIR = WEIR
for v in c:
    v.stop(signal.SIGTERM)
    v.configure(runtime_dir=f"/dev/shm/first-{v.name}")
    v.start()
    need(wait(v.ready, 30) and c.whole(), f"{v.name} did not come back")
    time.sleep(1)

v1.stop(signal.SIGTERM)
snapshot = Snapshot(v1.data)
v1.configure(runtime_dir="/dev/shm/second-v1")
v1.start()
need(wait(v1.ready, 30) and c.whole(), "v1 did not come back on its second host")
c.fill(3)
time.sleep(1)
v3.stop(signal.SIGTERM)
paid = c.write(b"paid", among=[v1, v2])
need(paid["outcome"] == "committed" and v2.call("/v1/info")[1].get("level", 0) < 6, "no write committed below level 6")

v1.stop(), v2.stop()
snapshot.roll_back()
v1.configure(runtime_dir="/dev/shm/rebooted-v1" if "--control" in sys.argv else "/dev/shm/first-v1")
v1.start(), v3.start()
later = c.write(b"paid later", among=[v1, v3], seconds=10)
code, _ = v3.call(f"/v1/lookup?gateway=shop&id={paid['id']}")
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']} of epoch 1")
want(code != 404, "a lookup of the first says not_found")
finish(f"the later write was {later['outcome']}, and the lookup got {code}")
