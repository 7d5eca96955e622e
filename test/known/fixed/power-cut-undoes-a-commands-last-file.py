"""`weir init` and `weir gateway rotate` succeed, and after each the power fails. The files that they wrote must be there: a key file that has
lost its new version signs writes that the cluster refuses.

With --control the operator runs sync after each."""
from lab import *
import fcntl, struct

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)  # ext4 then drops all that has not reached its disk

image, disk = ROOT / "laptop.image", ROOT / "laptop"
disk.mkdir()
tool("truncate", "-s", "64M", image)
tool("mkfs.ext4", "-q", "-b4096", image)
tool("mount", "-o", "loop", image, disk)
mounts.append(disk)
files = lambda: {str(f.relative_to(disk)): f.read_bytes() for f in disk.rglob("*") if f.is_file()}


def survives_a_power_cut(command):
    before = files()
    if "--control" in sys.argv:
        tool("sync", "-f", disk)
    folder = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
    os.close(folder)
    tool("umount", disk)
    tool("mount", "-o", "loop", image, disk)
    after = files()
    undone = [name for name in before if after.get(name) != before[name]]
    want(not undone, f"a power cut undid what {command} wrote to {undone}")


cluster = Cluster(3).found()
cluster.must("init", "--dir", disk / "site", "v1=10.0.0.1", "v2=10.0.0.2", "v3=10.0.0.3")
survives_a_power_cut("weir init")
cluster.must("gateway", "keygen", "shop", "--out", disk / "next.key")
cluster.must("gateway", "rotate", "shop", "--key", disk / "next.key", "--keep-old")
survives_a_power_cut("weir gateway rotate")
finish("every file survived")
