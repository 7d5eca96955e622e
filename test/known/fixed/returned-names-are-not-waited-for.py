"""Seven validators shrink to three, whose data disks then get snapshots. The other four come back under their names, and every configuration lists all seven.
After a power cut the first three start on their snapshots, ahead of the rest. Three of seven are a minority, and their files name the others, so they must wait.
--control: the four had never been members before. --old runs 0.5.0."""
import cluster as library
from lab import *

if "--old" in sys.argv:
    library.WEIR = WEIR_0_5_0
c = Cluster(3).found()
need(c.whole(), "the cluster did not become whole")
first, rest = c[:], [Validator(c, f"v{i}", next(ports)) for i in range(4, 8)]
c.must("init", "--dir", c.folder, "--add", *(f"{v.name}=127.0.0.1:{v.port}" for v in rest))
for v in first:
    v.configure(peers=yaml.safe_load(rest[-1].config.read_text())["peers"])


def add_the_rest():
    for v in rest:
        v.start()
        need(wait(lambda: c.weir("validator", "add", v.name, f"127.0.0.1:{v.port + 2}").returncode == 0, 30, 1), f"{v.name} was not added")
        c.append(v)
        grow(c)
        need(c.whole(), f"{v.name} got no vote")


if "--control" not in sys.argv:
    add_the_rest()
    for v in rest:
        c.must("validator", "remove", v.name, "--yes")
        c.remove(v)
        need(c.whole(), f"{v.name} did not leave")
        v.stop()
        shutil.rmtree(v.data)
        c.must("certs", "renew", v.name, "--dir", c.folder)
c.fill(5)
time.sleep(1)
for v in first:
    v.stop(signal.SIGTERM)
snapshots = [Snapshot(v.data) for v in first]
for v in first:
    v.start()
need(c.whole(), "the three did not come back")
add_the_rest()
paid = c.write(b"paid")
need(paid["outcome"] == "committed", "no write committed")

for v in c:
    v.stop()
for path in pathlib.Path("/dev/shm").iterdir():
    shutil.rmtree(path) if path.is_dir() else path.unlink()
for v, snapshot in zip(first, snapshots):
    snapshot.roll_back()
    v.start()
later = c.write(b"paid later", among=first, seconds=10)
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']} of epoch 1")
finish(f"the later write was {later['outcome']}: {first[0].status().get('waiting')}")
