"""A run of `weir backup` mends whatever the cluster still holds (K5), also in a backup of an earlier release (M7).

A backup that the `weir` of 3f5b9a9 made loses two files in a row. Nothing is trimmed. With --control this checkout's `weir` makes it."""
from lab import *

control = "--control" in sys.argv
maker, backup = WEIR, ROOT / "backup"
if not control and os.path.exists(".git"):
    maker, source = ROOT / "old-weir", ROOT / "old"
    source.mkdir()
    need(not subprocess.call(f"git archive 3f5b9a9 | tar -x -C {source} && cd {source} && go build -trimpath -o {maker} ./cmd/weir", shell=True), "3f5b9a9 was not built")
cluster = Cluster(1).found()
for count in 10, 10, 10, 10, 1, 1:
    cluster.fill(count, 4000)
    need(not subprocess.call([maker, "backup", backup, "--file-size", "16KiB"], env=cluster.env, stdout=subprocess.DEVNULL), "a backup failed")
files = sorted(backup.glob("log-segment-*"))
need(len(files) >= 4, "the backup has too few files")
for file in files[1:3]:
    file.unlink()
run = cluster.weir("backup", backup, "--repair")
want(run.returncode == 0, f"the cluster holds every record, and `weir backup --repair` exited with {run.returncode}: {run.stderr}")
want(cluster.weir("verify", backup).returncode == 0, "the backup does not verify")
finish("the backup was mended")
