"""All three validators run this release, with the default settings, and the log has yet to reach level 6. v1's volume moves to another host, and a write
commits on v1 and v2. A snapshot from the move is then mounted on the former host, while v2 is down. One old disk is a minority, so the write must survive.

With --control the former host has been rebooted."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(3)
v1, v2, v3 = c
volume, snapshot, disk = ROOT / "volume.image", ROOT / "snapshot.image", ROOT / "disk"
disk.mkdir()
tool("truncate", "-s", "600M", volume)
tool("mkfs.ext4", "-q", volume)
tool("mount", "-o", "loop", volume, disk)
mounts.append(disk)
v1.configure(data=str(disk / "data"))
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
tool("umount", disk)
tool("cp", "--sparse=always", volume, snapshot)
tool("mount", "-o", "loop", volume, disk)
v1.configure(runtime_dir="/dev/shm/second-v1")
v1.start()
need(wait(v1.ready, 30) and c.whole(), "v1 did not come back on its second host")
c.fill(3)
time.sleep(1)
v3.stop(signal.SIGTERM)
paid = c.write(b"paid", among=[v1, v2])
need(paid["outcome"] == "committed" and v2.call("/v1/info")[1].get("level", 0) < 6, "no write committed below level 6")

v1.stop(), v2.stop()
tool("umount", disk)
tool("mount", "-o", "loop", snapshot, disk)
v1.configure(runtime_dir="/dev/shm/rebooted-v1" if "--control" in sys.argv else "/dev/shm/first-v1")
v1.start(), v3.start()
later = c.write(b"paid later", among=[v1, v3], seconds=10)
code, _ = v3.call(f"/v1/lookup?gateway=shop&id={paid['id']}")
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']} of epoch 1")
want(code != 404, "a lookup of the first says not_found")
finish(f"the later write was {later['outcome']}, and the lookup got {code}")
