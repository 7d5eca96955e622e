"""A trim works even if another program has taken every free byte (C19), also while a snapshot shares the blocks of the folder.

One validator runs on Btrfs. A snapshot is taken, and another program then fills the disk.
    --control   there is no snapshot
"""
from lab import *

disk = btrfs_disk(ROOT / "disk", 700)
cluster = Cluster(1)
v = cluster[0]
v.data = disk / "data"
v.configure(data=str(v.data))
cluster.found().fill(50, 4096)
need(wait(lambda: len(list(v.data.glob("reserve-*"))) == 16, 30), "the validator made no reserve")
if "--control" not in sys.argv:
    tool("btrfs", "subvolume", "snapshot", "-r", disk, disk / "snapshot")
with open(disk / "neighbour", "wb", buffering=0) as neighbour:
    taken, step = 0, 1 << 26
    while step >= 512:
        try:
            os.posix_fallocate(neighbour.fileno(), taken, step)
            taken += step
        except OSError:
            step //= 2
need(os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize < 1 << 20, "the disk did not fill")
trim = cluster.weir("trim", "--through", 40, "--yes", timeout=120)
want(trim.returncode == 0, f"the trim did not take effect: {trim.stderr.strip()[-120:]}")
finish("the trim took effect")
