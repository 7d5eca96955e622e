"""Every configuration lists v4 and v5, which never join. After a power cut every voter comes back with its disk intact, so writes should resume.
--control: only v4 is listed."""
from lab import *

c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
c.must("init", "--dir", c.folder, "--add", *(f"{name}=127.0.0.1:{next(ports)}" for name in (["v4"] if "--control" in sys.argv else ["v4", "v5"])))
time.sleep(3)
for v in c:
    v.stop()
for marker in pathlib.Path("/dev/shm").rglob("*.marker"):
    marker.unlink()
for v in c:
    v.start()
want(c.write(seconds=10)["outcome"] == "committed", f"no write committed with every voter running: {c[0].status().get('waiting')}")
for v in c:
    v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in c})
need(c.write(seconds=30)["outcome"] == "committed", "taking them out of the peers did not help")
finish("the cluster resumed")
