"""After a restore from a large archive in a folder, every validator syncs each of its files, and nothing is uploaded meanwhile.

300,000 empty files, all synced already, stand for the old objects of less than a week. With --control there are none.
With --0.5.0 that release does everything."""
from lab import *
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0
disk, image = ROOT / "disk", ROOT / "image"
disk.mkdir()
tool("truncate", "-s", "2G", image)
tool("mkfs.ext4", "-q", "-N", "400000", image)
tool("mount", "-o", "loop", image, disk)
mounts.append(disk)
vault = disk / "vault"
vault.mkdir()
c = Cluster(3).found()
c.must("archive", "set", f"file://{vault}", "--no-encryption")
c.fill(3)
c.must("archive", "status", "--wait", "1m")
for i in range(0 if "--control" in sys.argv else 300):
    (folder := vault / "state" / "000000" / "001" / f"{i:03x}").mkdir(parents=True)
    for j in range(1000):
        os.mknod(f"{folder}/{j:04x}")
tool("sync", "-f", disk)

restore(c, f"file://{vault}")
load, times, newest = Load(c, pause=0.2), [time.monotonic()], None
while time.monotonic() - times[0] < 60:
    if (now := c.must("archive", "list", f"file://{vault}")) != newest:
        newest = now
        times.append(time.monotonic())
    time.sleep(1)
gap = max(b - a for a, b in zip(times, times[1:] + [time.monotonic()]))
need(load.stop() < 10, "the cluster did not keep committing")
print(c.leader().status()["archive"])
want(gap < 20, f"the restored cluster acknowledged writes for {gap:.0f} s with no upload")
finish(f"the longest time between uploads was {gap:.0f} s")
