"""A backup is moved to a new ext4 disk with mv. `weir backup --rely` exits with 0, the log is trimmed, and then the backup's host loses power.
The backup must hold every write that was acknowledged before that run.

With --control the operator runs sync after the mv."""
from lab import *
import fcntl, struct

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)  # ext4 then drops all that has not reached its disk

image, disk = ROOT / "new.image", ROOT / "new"
disk.mkdir()
tool("truncate", "-s", "600M", image)
tool("mkfs.ext4", "-q", "-b4096", image)
tool("mount", "-o", "loop", image, disk)
mounts.append(disk)

cluster = Cluster(3).found()
cluster.fill(300, 250_000)  # which closes a log file
cluster.must("backup", ROOT / "backup")
backup = disk / "backup"
tool("mv", ROOT / "backup", backup)
if "--control" in sys.argv:
    tool("sync", "-f", disk)
cluster.fill(10, 1000)
print(cluster.must("backup", backup, "--rely", "--repair"))
cluster.must("verify", backup)
oldest = [min(v.data.glob("log-segment-*")) for v in cluster]
cluster.must("trim", "--through", 310, "--yes")
need(wait(lambda: not any(file.exists() for file in oldest), 20), "the validators did not delete their oldest log files")

need(os.path.ismount(disk), "the new disk is not mounted")
folder = os.open(disk, os.O_RDONLY)
fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
os.close(folder)
tool("umount", disk)
tool("mount", "-o", "loop", image, disk)

empty = sorted(str(f.relative_to(backup))[:30] for f in backup.rglob("*") if f.is_file() and not f.stat().st_size)
print("empty files:", empty)
mended = cluster.weir("backup", backup, "--repair")
print(mended.returncode, mended.stderr)
read = cluster.weir("read", "--backup", backup, "--from", 1, "--json")
held = len(read.stdout.splitlines())
want(held == 310, f"the backup gives {held} of 310 records after the power cut, and the cluster has trimmed them; --repair exits with {mended.returncode}: {mended.stderr.strip()[-250:]}")
finish("the backup holds all 310 records")
