"""Real ext4 on a drive that gets two bad sectors in one closed log file: in a record, and in the file's last block.
The record must be repaired. With --control both are in records. It needs root, for FUSE and a loop device.
"""
import fcntl, struct
from lab import *

cluster = Cluster(3)
victim, image, drive, listed = cluster[2], ROOT / "image", ROOT / "drive", ROOT / "bad"
for path in image, drive, listed:
    path.touch()
os.truncate(image, 600 << 20)
subprocess.check_call(["mkfs.ext4", "-q", "-m0", "-b4096", "-I256", image])
server = spawn(sys.executable, "-m", "drive", image, drive, listed)
need(wait(lambda: drive.stat().st_size, 5), "the drive did not start")
victim.data.mkdir(exist_ok=True)
subprocess.check_call(["mount", "-o", "loop", drive, victim.data])


@atexit.register
def unmount():
    victim.alive() and victim.stop()
    subprocess.call(["umount", victim.data])
    subprocess.call(["umount", "-l", drive])


cluster.found()
cluster.fill(1500)  # so that the file's footer fills its last block
cluster.fill(280, 250_000)
need(cluster.whole(), "the cluster is not whole")
time.sleep(2)

with open(min(victim.data.glob("log-segment-*")), "rb") as file:
    last = (os.fstat(file.fileno()).st_size - 1) // 4096
    for block in last - 1000, last - 2000 if "--control" in sys.argv else last:
        FIBMAP = 1
        with open(listed, "a") as out:
            print(struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", block)))[0], file=out)
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
storage = lambda: victim.status().get("storage", {})
need(wait(lambda: (s := storage()).get("damaged") or s.get("repairs"), 40), "the scrub found no damage")
mended = wait(lambda: (s := storage()).get("repairs") and not s["damaged"] or not victim.alive(), 30)
insist(mended, f"30 s after it was found, with two healthy peers, v3 has damaged={storage().get('damaged')} and repairs={storage().get('repairs')}; "
     f"`weir leader move v3` says: {cluster.weir('leader', 'move', 'v3').stderr.strip()}")
if not victim.alive():
    victim.start()
need(cluster.whole(40), "v3 is no current voter")
finish("the record was repaired")
