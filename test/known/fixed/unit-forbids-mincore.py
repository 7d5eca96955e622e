"""A follower runs under the system call filter of deploy/weir.service, which once left out mincore. Its ext4 volume has data=journal, and one bad sector
in a file of the log. The runbook says that it repairs that from its peers, or rejoins, and that if it exits it need only be started again.

The volume's image lies on btrfs, which answers EIO for a block with one flipped bit. --ordered mounts ext4 as by default."""
from lab import *
from units import under

unit = under("weir.service")
lower, disk = btrfs_disk(ROOT / "lower", 900), ROOT / "disk"
image, options = lower / "volume.image", "loop" if "--ordered" in sys.argv else "loop,data=journal"
disk.mkdir()
tool("truncate", "-s", "600M", image)
tool("mkfs.ext4", "-q", "-b", 4096, image)
tool("mount", "-o", options, image, disk)
mounts.insert(0, disk)
c = Cluster(3)
v = c[2]
v.configure(data=str(disk / "data"))
v.start(*unit)
c.found().fill(100, 16 << 10)
need(c.whole(), "the cluster did not become whole")
v.stop(signal.SIGTERM)
block = max((disk / "data").glob("log-*"), key=lambda f: f.stat().st_size).read_bytes()[400 << 10:][:4096]
tool("umount", disk)
tool("umount", lower)
with open(lower.with_suffix(".image"), "r+b") as raw:  # every copy, since the journal has one too
    import mmap
    stored, at, copies = mmap.mmap(raw.fileno(), 0), 0, 0
    while (at := stored.find(block, at + 1)) > 0:
        stored[at], copies = stored[at] ^ 1, copies + 1
    stored.close()
need(copies, "the block is not in the image of the disk")
tool("mount", "-o", "loop", lower.with_suffix(".image"), lower)
tool("mount", "-o", options, image, disk)

starts, until = 0, time.monotonic() + 90
gives_all = lambda: len(c.weir("read", "--json", "--endpoint", v.url, "--timeout", "2s").stdout.splitlines()) == 100
while time.monotonic() < until and not (v.alive() and v.ready() and c.whole(1) and gives_all()):
    if not v.alive():
        starts += 1
        v.start(*unit)
    time.sleep(2)
print(*v.log.read_text().splitlines()[-6:], sep="\n")
want(time.monotonic() < until, f"after 90 s and {starts} starts, one bad sector is not mended: {v.last_words()}")
finish(f"after {starts} starts it votes, and gives every record")
