"""One bit of a backup's last entry is flipped. The restore fails and advises --salvage, which must then work.
--control flips a bit in an earlier entry."""
from lab import *

cluster = Cluster(3).found()
cluster.fill(20)
cluster.write(b"MARK" + os.urandom(3000))
cluster.must("backup", ROOT / "first")  # retention follows this one, so the other ends with a batch of records
cluster.write(b"LAST" + os.urandom(3000))
cluster.must("backup", ROOT / "backup")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
segment = max((ROOT / "backup").glob("log-segment-*"))
data = bytearray(segment.read_bytes())
data[data.index(b"MARK") + 100 if "--control" in sys.argv else len(data) - 100] ^= 1
segment.write_bytes(data)

restore_with = lambda *flags: cluster.weir("restore", ROOT / "backup", "--config", cluster[0].config, *flags)
plain = restore_with()
print(plain.stderr.strip())
if plain.returncode:
    need("--salvage" in plain.stderr, "the restore failed for another reason")
    salvage = restore_with("--salvage")
    insist(salvage.returncode == 0, f"the restore advised --salvage, and that exits with {salvage.returncode}: {salvage.stderr.strip()}")
for v in cluster:
    v.start()
need(cluster.whole(), "the restored cluster did not come up")
finish(f"the salvage restored {len(records(cluster))} positions")
