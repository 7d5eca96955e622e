"""A backup goes on across a vouch that loses nothing. The old epoch's last file then spans the trim point, and one bit goes wrong in a record that the cluster still holds.
The backup must mend that. It ends for good instead, and calls the intact, trimmed records lost.

With --control the missing voter starts, so there is no vouch."""
from lab import *

cluster = Cluster(3, lab={"segment_bytes": 1 << 20}).found()
cluster.fill(60, 100 << 10)
payload = os.urandom(1000)
need(cluster.write(payload).get("position") == 61, "a plain write failed")
backup = ROOT / "backup"
cluster.must("backup", backup)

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
need(cluster.whole(), "the cluster did not come back")
cluster.must("backup", backup)
oldest = [min(v.data.glob("log-segment-*")) for v in cluster]
cluster.must("trim", "--through", 30, "--yes")
need(wait(lambda: not any(f.exists() for f in oldest), 30), "the trim deleted no file")

file = next(f for f in (backup / "records").rglob("*") if f.is_file() and payload in f.read_bytes())
data = bytearray(file.read_bytes())
data[data.index(payload)] ^= 1
file.write_bytes(data)
need(records(cluster, "--from", 61, "--epoch", 1)[0]["payload"] == payload, "the cluster lacks the damaged record")

repair = cluster.weir("backup", backup, "--repair")
want(repair.returncode == 0, f"only position 61 is damaged, and the cluster holds it, but the repair exits with {repair.returncode}: {repair.stderr}")
want(cluster.weir("read", "--backup", backup, "--from", 1).returncode == 0, "the trimmed records can no longer be read")
finish("the backup was mended")
