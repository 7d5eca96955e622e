"""A backup's disk is tight when `weir vouch` begins an epoch. The next run fills the disk, and from then on `weir backup --prune` makes no room,
although the cluster has trimmed all that the backup holds.

With --control the same power cut ends with every voter back, so no epoch begins.
With --always-prune every run has --prune, and the new records need one trim between two runs to fit."""
from lab import *

always = "--always-prune" in sys.argv
cluster = Cluster(3, lab={"segment_bytes": 1 << 20}).found()
backup = small_disk(ROOT / "disk", 32) / "backup"
plain = ["backup", backup, "--file-size", "1MiB"]
cluster.fill(200, 100 << 10)
cluster.must(*plain)
cluster.fill(350 if always else 200, 100 << 10)
cluster.must("trim", "--through", 200, "--yes")
time.sleep(6)

for v in cluster:
    v.stop()
for marker in pathlib.Path("/dev/shm").rglob("*.marker"):
    marker.unlink()
for v in cluster[:2]:
    v.start()
if "--control" not in sys.argv:
    need(wait(lambda: cluster.weir("vouch", "--config", cluster[0].config, "--without", "v3", "--members", "v1,v2,v3", "--confirm-keys", "--yes",
                                   "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest()).returncode == 0, 40, 1), "the vouch failed")
cluster[2].start()
need(cluster.whole(), "the cluster did not resume")

first = cluster.weir(*plain, *["--prune"] * always)
print(first.stdout + first.stderr)
need(first.returncode != 0, "the disk was not too small")
cluster.must("retention", "--max-bytes", "2MiB", "--yes")
for _ in range(4):
    time.sleep(3)
    last = cluster.weir(*plain, "--prune")
    print(last.stdout + last.stderr)
want(last.returncode == 0 or "new folder" in last.stderr, f"after a run that filled the disk, four more with --prune made no room: ...{last.stderr.strip()[-25:]}")
finish("the backup pruned the trimmed records, and caught up")
