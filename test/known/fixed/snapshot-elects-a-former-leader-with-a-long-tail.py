"""v3 leads three validators and is cut off with writes in flight, which stay in its log. It goes down, the others grow to five, and a write is acknowledged.
After a power cut v1 and v2, two of five, return on snapshots from before the growth. Every `peers` lists all five, and all five run, but v4 and v5 have no link to each other.
Both tell the others of the newer members, which must stop an election among the old three.

--control: v3 has no writes in flight"""
from lab import *
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0
c = Cluster(3, lab={})
for v in c:
    v.configure(runtime_dir=f"/dev/shm/{v.name}")
v1, v2, v3 = old = list(c.found())
need(c.whole(), "the cluster did not become whole")
c.fill(10)
snapshots = []
for v in v1, v2:
    v.stop(signal.SIGTERM)
    snapshots.append(Snapshot(v.data))
    v.start()
    need(wait(v.ready, 20) and c.whole(), f"{v.name} did not come back")
c.must("leader", "move", "v3")
c.leader([v3])
v3.faults(mute=["v1", "v2"]), v1.faults(mute=["v3"]), v2.faults(mute=["v3"])
unanswered = []
for _ in range(0 if "--control" in sys.argv else 100):
    unanswered.append(v3.send("/v1/write", c.sign(new_id(), b"in flight")))
    time.sleep(0.004)
time.sleep(0.5)
v3.stop()
v1.faults(), v2.faults()

for name in "v4", "v5":
    v = Validator(c, name, next(ports))
    c.must("init", "--dir", c.folder, "--add", f"{name}=127.0.0.1:{v.port}")
    c.append(v)
    v.configure(runtime_dir=f"/dev/shm/{name}", lab={})
    v.start()
    c.must("validator", "add", name, f"127.0.0.1:{v.port + 2}")
    grow(c)
    need(wait(lambda: v.status().get("phase") in ("follower", "leader"), 30), f"{name} got no vote")
v4, v5 = c[3:]
paid = c.write(b"paid by five", among=[v1, v2])
need(paid["outcome"] == "committed", "the grown cluster took no write")

for v in c:
    v.alive() and v.stop()
    shutil.rmtree(f"/dev/shm/{v.name}")
    v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in c})
for snapshot in snapshots:
    snapshot.roll_back()
v4.start(), v5.start()
need(wait(lambda: v4.status() and v5.status(), 20), "the newcomers did not start")
v4.faults(mute=["v5"]), v5.faults(mute=["v4"])
for v in old:
    v.start()
later = c.write(b"paid later", among=old, seconds=15)
if later["outcome"] != "committed":
    finish(f"the later write was {later['outcome']}")
again = c.write(b"paid by five", paid["id"], among=old)
code, page = v1.call(f"/v1/records?from={paid['position']}&limit=1")
print("position", paid["position"], "at v1:", code, [base64.b64decode(r["payload"]) for r in page.get("records", [])] or page)
want(again.get("position") in (None, paid["position"]),
     f"one write was acknowledged at position {paid['position']} and again at {again.get('position')}, both in epoch {v3.call('/v1/info')[1].get('epoch')}")
finish(f"the retry was {again['outcome']}")
