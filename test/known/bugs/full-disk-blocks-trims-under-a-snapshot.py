"""Another program fills the disks while a snapshot, here made of hard links, holds the validators' files. Removing the reserve
then frees nothing. Commands and trims must still work. With --control there is no snapshot."""
from lab import *

cluster = Cluster(1)
v = cluster[0]
disk = small_disk(ROOT / "disk", 512)
v.configure(data=str(disk / "data"))
cluster.found().fill(20, 100_000)
cluster.must("retention", "--only-backed-up=false", "--yes")
need(wait(lambda: len(list((disk / "data").glob("reserve-*"))) == 16, 60), "the validator made no reserve")
if "--control" not in sys.argv:
    (disk / "snapshot").mkdir()
    for file in (disk / "data").glob("reserve-*"):
        os.link(file, disk / "snapshot" / file.name)
filler = os.open(disk / "filler", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def fill_disk():
    while True:
        try:
            os.write(filler, bytes(1 << 20))
        except OSError:
            return


fill_disk()
wait(lambda: v.write(os.urandom(100_000), timeout=2).get("reason") == "no_space", 10)
# A few commands fit in the last block of the log's file, so these fill it.
for i in range(40):
    fill_disk()
    done = cluster.weir("token", "add", f"reader-{i}", "--timeout", "10s")
    insist(done.returncode == 0, f"on a full disk, command {i + 1} failed: {done.stderr.strip()[-200:]}")
done = cluster.weir("trim", "--through", 10, "--yes")
want(done.returncode == 0, f"on a full disk, `weir trim` failed: {done.stderr.strip()[-200:]}")
finish("commands and a trim worked on a full disk")
