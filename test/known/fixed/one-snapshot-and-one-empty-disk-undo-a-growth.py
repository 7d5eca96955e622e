"""Three validators grow to five while v3 is down. After a power cut, v1 returns on a snapshot from before that, v2 with an empty folder, and v3 as it was.
v4 and v5 are still down. Only two of five have lost data, and the one old disk was a minority of three, so no acknowledged write may be lost.
--control: v2 keeps its folder."""
from lab import *

c = Cluster(3)


def give_runtime(v):
    v.runtime = pathlib.Path("/dev/shm") / v.name
    v.configure(runtime_dir=str(v.runtime))


for v in c:
    give_runtime(v)
c.found()
need(c.whole(), "the cluster did not become whole")
v1, v2, v3 = c
c.fill(10)
v1.stop(signal.SIGTERM)
snapshot = Snapshot(v1.data)
v1.start()
need(wait(v1.ready, 20) and c.whole(), "v1 did not come back")

v3.stop(signal.SIGTERM)
for name in "v4", "v5":
    v = Validator(c, name, next(ports))
    c.must("init", "--dir", c.folder, "--add", f"{name}=127.0.0.1:{v.port}")
    c.append(v)
    give_runtime(v)
    v.start()
    c.must("validator", "add", name, f"127.0.0.1:{v.port + 2}")
    grow(c)
    need(wait(lambda: v.status().get("phase") in ("follower", "leader"), 30), f"{name} got no vote")
paid = c.write(b"paid by five", among=[v1, v2])
need(paid["outcome"] == "committed", "the grown cluster took no write")

for v in c:
    v.alive() and v.stop()
    shutil.rmtree(v.runtime)
snapshot.roll_back()
if "--control" not in sys.argv:
    shutil.rmtree(v2.data)
for v in v1, v2, v3:
    v.start()

later = c.write(b"paid later", among=[v1, v2, v3], seconds=15)
code, _ = v3.call(f"/v1/lookup?gateway=shop&id={paid['id']}")
want(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']}, both in epoch {v3.call('/v1/info')[1].get('epoch')}")
want(code != 404, "a lookup of the first says not_found")
finish(f"the later write was {later['outcome']}, and the lookup got {code}")
