"""A log with --remember-ids 0 is trimmed in a branch that a vouch then gives up. The missing voter comes back as it is, and is called FORKED.
The other two are restarted in turn. They have trimmed nothing, so they must still know every ID, and take the undone writes again.
--control: the forked voter is stopped before the restarts."""
from lab import *

c = Cluster(3, lab={"sync": "25ms"})
for v in c:
    v.runtime = pathlib.Path("/dev/shm") / v.name
    v.configure(runtime_dir=str(v.runtime))
c.found().must("retention", "--remember-ids", 0, "--yes")
need(c.whole(), "the cluster did not become whole")
v1, v2, v3 = c


def pay(count, among):
    answers = [c.write(among=among) for _ in range(count)]
    need(all(answer["outcome"] == "committed" for answer in answers), "a plain write failed")
    return [answer["id"] for answer in answers]


kept = pay(10, c)
v1.stop(signal.SIGTERM)
snapshot = Snapshot(v1.data)
v1.start()
need(wait(v1.ready, 20) and c.whole(), "v1 did not come back")
v2.stop(signal.SIGTERM)
undone = pay(40, [v1, v3])
c.must("trim", "--through", 40, "--yes")

for v in c:
    v.alive() and v.stop(signal.SIGTERM)
    shutil.rmtree(v.runtime)
snapshot.roll_back()
v1.data.with_suffix(".journal").unlink(missing_ok=True)
for v in v1, v2:
    v.start()
need(wait(lambda: all("missing: v3" in v.status().get("waiting", "") for v in (v1, v2)), 20), "the two do not wait for the third")
c.must("vouch", "--config", v1.config, "--without", "v3", "--members", "v1,v2,v3", "--confirm-keys", "--yes",
       "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest())
c.epoch = v1.call("/v1/info")[1]["epoch"]
kept += pay(5, [v1, v2])

v3.start()
need(wait(lambda: v1.status().get("forked_from"), 20), "no fork was seen")
if "--control" in sys.argv:
    v3.stop()


def forgotten(v):
    return sum(v.call(f"/v1/lookup?gateway=shop&id={id}")[1].get("reason") == "too_old" for id in kept)


restarts = 0
for v in v1, v2:
    for _ in range(5):
        v.stop(signal.SIGTERM)
        v.start()
        restarts += 1
        need(wait(v.ready, 20), f"{v.name} did not come back")
        if wait(lambda: forgotten(v), 3, 0.3):
            break

lost, resent = max(forgotten(v1), forgotten(v2)), [c.write(id=id, among=[v1, v2]) for id in undone]
barred = sum(answer.get("reason") == "too_old" for answer in resent)
want(not lost and not barred, f"after {restarts} restarts the log still starts at position {v1.status().get('first_position')}, but lookups of {lost} of its "
                              f"{len(kept)} records say too_old, and so do {barred} of {len(undone)} undone writes that were sent again")
finish("every ID is known, and the undone writes committed again")
