"""Three validators grow to five. v1's disk is snapshotted after `weir validator add`, before the two newcomers have votes. v3 goes down, they get
their votes, and a write is acknowledged. After a power cut v1 returns on the snapshot, v2 with an empty folder, and v3 as it was; v4 and v5 are still down.
Every `peers` lists all five, the one old disk was a minority of three, and two of five have lost data. So no acknowledged write may be lost.

--replicas  the newcomers have long been replicas when the snapshot is taken, and are then given votes
--seven     three grow to seven with none down, and all three return on snapshots (the manual's own example)
--early     the snapshot is from before `weir validator add`, so that only v3's folder lists the newcomers
--control   the snapshots are from before `weir validator add`, and v3 goes down before that too"""
from lab import *
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0
replicas, seven, control = ("--" + flag in sys.argv for flag in ("replicas", "seven", "control"))
c = Cluster(3)
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = old = list(c.found())
need(c.whole(), "the cluster did not become whole")
c.fill(10)
phase = lambda v: v.status().get("phase")


def take_snapshots():
    taken = []
    for v in old if seven else [v1]:
        v.stop(signal.SIGTERM)
        taken.append(Snapshot(v.data))
        v.start()
        need(wait(lambda: v.ready() and phase(v) in ("follower", "leader"), 30), f"{v.name} did not come back")
    return taken


snapshots = (control or "--early" in sys.argv) and take_snapshots()
if control and not seven:
    v3.stop(signal.SIGTERM)
for number in range(4, 8 if seven else 6):
    v = Validator(c, f"v{number}", next(ports))
    c.must("init", "--dir", c.folder, "--add", f"{v.name}=127.0.0.1:{v.port}")
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
    c.append(v)
    c.must("validator", "add", v.name, f"127.0.0.1:{v.port + 2}", *["--replica"] * replicas)
    if replicas:
        v.start()
        need(wait(lambda: phase(v) == "replica", 30), f"{v.name} did not become a replica")
for v in c:
    v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in c})
time.sleep(2)
snapshots = snapshots or take_snapshots()

seven or control or v3.stop(signal.SIGTERM)
for v in c[3:]:
    c.must("validator", "add", v.name, f"127.0.0.1:{v.port + 2}", "--replica=false") if replicas else v.start()
    grow(c)
    need(wait(lambda: phase(v) in ("follower", "leader"), 30), f"{v.name} got no vote")
paid = c.write(b"paid by the grown cluster", among=[v1, v2])
need(paid["outcome"] == "committed", "the grown cluster took no write")

for v in c:
    v.alive() and v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
for snapshot in snapshots:
    snapshot.roll_back()
seven or shutil.rmtree(v2.data)
for v in old:
    v.start()
later = c.write(b"paid later", among=old, seconds=15)
code, _ = v3.call(f"/v1/lookup?gateway=shop&id={paid['id']}")
print("v1 says:", v1.status().get("waiting") or phase(v1))
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']}, both in epoch {v3.call('/v1/info')[1].get('epoch')}")
want(code != 404, "a lookup of the first says not_found")
finish(f"the later write was {later['outcome']}, and the lookup got {code}")
