"""One wrong bit in an object of IDs makes a salvage copy the whole trimmed history, so a disk that fits the retention restores nothing.

With --control no bit is wrong. With --archive the source is an archive, and not a backup.
"""
from lab import *

cluster, store = Cluster(3, lab={"segment_bytes": 1 << 20}).found(), ROOT / "store"
source = f"file://{store}" if "--archive" in sys.argv else store
save = ["backup", store, "--file-size", "1MiB"] if source == store else ["archive", "status", "--wait", "1m"]
if source != store:
    store.mkdir()
    cluster.must("archive", "set", source, "--no-encryption")
for day in range(1, 7):  # 10 MiB a day, of which the cluster keeps the last five
    cluster.fill(100, 100 << 10)
    cluster.must(*save)
    cluster.must("trim", "--through", 100 * day - 50, "--yes")
time.sleep(3)
cluster.fill(1)
cluster.must(*save)
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)

objects = sorted((store / "ids").rglob("*-*"))
need(len(objects) > 3, "there are too few objects of IDs")
if "--control" not in sys.argv:
    data = bytearray(objects[-1].read_bytes())
    data[len(data) // 2] ^= 1
    objects[-1].write_bytes(data)

disk = small_disk(ROOT / "disk", 40)
cluster[0].configure(data=str(disk / "data"))
for flags in [], ["--salvage"], ["--salvage", "--accept-doubles", "--accept-too-old"]:
    shutil.rmtree(disk / "data", ignore_errors=True)
    done = cluster.weir("restore", source, "--config", cluster[0].config, "--members", "v1,v2,v3", *flags)
    print(flags, done.returncode, done.stderr)
    if done.returncode == 0:
        finish(f"the restore took {shutil.disk_usage(disk).used >> 20} MiB")
need("no space left" in done.stderr, f"the salvage failed otherwise: {done.stderr}")
want(False, f"the cluster held 5 MiB, every record is intact, and with one bad object of IDs in {len(objects)} no restore or salvage fits a disk of 40 MiB")
finish("")
