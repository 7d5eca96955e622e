"""Retention must not follow a copy of its backup. Here the copy is on a second disk, mounted at the same path in turn, as on a second host.

With --control, the copy has another path.
"""
from lab import *

cluster = Cluster(3, lab={"segment_bytes": 65536}).found()  # small files only so that the check is short
need(cluster.whole(), "the cluster did not come up")
mount, aside = ROOT / "backup", ROOT / "unmounted"
cluster.fill(50, 1000)
cluster.must("backup", mount)
os.rename(mount, aside)
copy = ROOT / "elsewhere" if "--control" in sys.argv else mount
shutil.copytree(aside, copy)

cluster.fill(300, 1000)
relied = json.loads(cluster.must("backup", copy, "--json"))["relied"]
trim = cluster.weir("trim", "--through", 350, "--yes")
wait(lambda: not any((v.data / "log-segment-0000000000000002").exists() for v in cluster), 6)

shutil.rmtree(copy)
os.rename(aside, mount)
again = cluster.weir("backup", mount)
want(not relied, f"retention followed the copy with no --rely, and a trim past the original's end exited with {trim.returncode}")
want(again.returncode == 0, f"the original then exited with {again.returncode}: {again.stderr}")
finish("retention did not follow the copy, and the original went on")
