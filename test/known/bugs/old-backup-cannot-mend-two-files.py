"""A run of `weir backup` mends whatever the cluster still holds (K5), also in a backup of an earlier release (M7).

A backup that the `weir` of 3f5b9a9 made loses two files in a row. Nothing is trimmed. With --control this checkout's `weir` makes it."""
import cluster as harness
from lab import *

backup = ROOT / "backup"
harness.WEIR = WEIR if "--control" in sys.argv else WEIR_0_3_0
cluster = Cluster(1).found()
for count in 10, 10, 10, 10, 1, 1:
    cluster.fill(count, 4000)
    cluster.must("backup", backup, "--file-size", "16KiB")
cluster[0].stop(signal.SIGTERM)
harness.WEIR, cluster.env["WEIR_LOG_ID"] = WEIR, str(cluster.log_id)
cluster[0].configure(trust_own_disk=True)
cluster[0].start()
cluster.leader()
files = sorted(backup.glob("log-segment-*"))
need(len(files) >= 4, "the backup has too few files")
for file in files[1:3]:
    file.unlink()
run = cluster.weir("backup", backup, "--repair")
want(run.returncode == 0, f"the cluster holds every record, and `weir backup --repair` exited with {run.returncode}: {run.stderr}")
want(cluster.weir("verify", backup).returncode == 0, "the backup does not verify")
finish("the backup was mended")
