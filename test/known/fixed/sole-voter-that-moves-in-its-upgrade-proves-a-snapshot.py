"""A sole voter of release 0.6.0 stops. Its ext4 volume goes to another host, where this release takes a write. A snapshot from the move is then
mounted anew on the first host, whose marker has no lease. This release must not give the position again there.

With --control the first host has been rebooted."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_6_0
c = Cluster(1)
v = c[0]
volume, snapshot, disk = ROOT / "volume.image", ROOT / "snapshot.image", ROOT / "disk"
disk.mkdir()
tool("truncate", "-s", "600M", volume)
tool("mkfs.ext4", "-q", volume)
tool("mount", "-o", "loop", volume, disk)
mounts.append(disk)
v.configure(data=str(disk / "data"), runtime_dir="/dev/shm/first")
c.found().fill(5)
v.stop(signal.SIGTERM)
tool("umount", disk)
tool("cp", "--sparse=always", volume, snapshot)

library.WEIR = WEIR
tool("mount", "-o", "loop", volume, disk)
v.configure(runtime_dir="/dev/shm/second")
v.start()
vouch = "vouch", "--config", v.config, "--confirm-members", "--confirm-keys", "--yes", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest()
need(wait(lambda: v.status().get("awaited") and c.weir(*vouch).returncode == 0, 90, 1), "the vouch failed")
c.epoch = v.call("/v1/info")[1]["epoch"]
paid = c.write(b"paid")
need(paid["outcome"] == "committed", "no write committed on the second host")
v.stop(signal.SIGTERM)
tool("umount", disk)

tool("mount", "-o", "loop", snapshot, disk)
v.configure(runtime_dir="/dev/shm/rebooted" if "--control" in sys.argv else "/dev/shm/first")
v.start()
c.epoch = 1
later = c.write(b"paid later", seconds=10)
want(later.get("position") != paid["position"], f"with no operator's word, it went back to epoch 1 and gave position {paid['position']} again")
finish(f"the later write was {later['outcome']}")
