"""Release 0.5.0 shrinks seven validators to three, whose configurations go on listing all. Those are upgraded, and get snapshots. The four come back
under their names. After a power cut the three start on their snapshots, and must wait. With --control this release makes the removals."""
import cluster as library
from lab import *

library.WEIR = WEIR if "--control" in sys.argv else WEIR_0_5_0
c = Cluster(7).found()
need(c.whole(), "the cluster did not become whole")
first, rest = c[:3], c[3:]
for v in rest:
    c.must("validator", "remove", v.name, "--yes")
    c.remove(v)
    need(c.whole(), f"{v.name} did not leave")
    v.stop()
    shutil.rmtree(v.data)
for v in first + rest:
    v.alive() and v.stop(signal.SIGTERM)
    v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in first + rest})
snapshots = [Snapshot(v.data) for v in first]
library.WEIR = WEIR
for v in first:
    v.start()
for v in rest:
    v.start()
    need(wait(lambda: c.weir("validator", "add", v.name, f"127.0.0.1:{v.port + 2}").returncode == 0, 30, 1), f"{v.name} was not added")
    c.append(v)
    grow(c)
    need(c.whole(), f"{v.name} got no vote")
paid = c.write(b"paid")
need(paid["outcome"] == "committed", "no write committed")

for v in c:
    v.stop()
for marker in pathlib.Path("/dev/shm").rglob("*.marker"):
    marker.unlink()
for v, snapshot in zip(first, snapshots):
    snapshot.roll_back()
    v.start()
later = c.write(b"paid later", among=first, seconds=10)
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']} of epoch 1")
finish(f"the later write was {later['outcome']}")
