"""Retention never follows a copy of the backup (K4).

An unfinished copy, which lacks an early file and has half of its newest, is put at the backup's path. With --control it has the early file."""
from lab import *

cluster, backup = Cluster(1).found(), ROOT / "backup"
for count in 10, 10, 10, 10, 10, 2:
    cluster.fill(count, 4000)
    cluster.must("backup", backup, "--file-size", "16KiB")
backup.rename(ROOT / "original")
shutil.copytree(ROOT / "original", backup)
files = sorted(backup.glob("log-segment-*"))
need(len(files) >= 5, "the backup has too few files")
os.truncate(files[-1], files[-1].stat().st_size // 2)
"--control" in sys.argv or files[1].unlink()
cluster.fill(20)
cluster.must("backup", backup)
trim = cluster.weir("trim", "--through", 70, "--yes")
want(trim.returncode != 0, "retention follows the copy, with no --rely: a trim through 70 passed the end of the real backup, 52")
finish("the trim was refused")
