"""Four voters grow to five, the second step of any growth from three. One voter is down. Another stops just as v5 gets its vote, so it holds that entry and
does not know that it has committed. The other three acknowledge a write. After a power cut two of them return on snapshots, and v5 is still down.
Every `peers` lists all five, and two of five have lost data, so no acknowledged write may be lost.

--control  the voter stops a second later"""
from lab import *
import cluster as programs

if "--0.5.0" in sys.argv:
    programs.WEIR = WEIR_0_5_0
control = "--control" in sys.argv


def attempt(name):
    c = Cluster(4, name=name)
    for v in c:
        v.configure(runtime_dir=f"/dev/shm/{name}-{v.name}")
    old = list(c.found())
    need(c.whole(), "the cluster did not become whole")
    c.fill(10)
    v5 = Validator(c, "v5", next(ports))
    everyone = old + [v5]
    c.must("init", "--dir", c.folder, "--add", f"v5=127.0.0.1:{v5.port}")
    v5.configure(runtime_dir=f"/dev/shm/{name}-v5")
    c.must("validator", "add", "v5", f"127.0.0.1:{v5.port + 2}")
    for v in everyone:
        v.configure(peers={peer.name: f"127.0.0.1:{peer.port + 2}" for peer in everyone})
    snapshots = []
    for v in old[:2]:
        v.stop(signal.SIGTERM)
        snapshots.append(Snapshot(v.data))
        v.start()
        need(wait(lambda: v.ready() and v.status().get("phase") in ("follower", "leader"), 30), f"{v.name} did not come back")
    honest, away = old[2:]
    need(wait(lambda: c.weir("leader", "move", old[0].name).returncode == 0, 30, 0.5), "v1 did not take the lead")  # a leader would know of the commit
    away.stop(signal.SIGTERM)
    v5.start()
    need(wait(lambda: v5.status().get("phase") in ("follower", "leader"), 30, 0.001), "v5 got no vote")
    control and time.sleep(1)
    honest.stop()
    paid = c.write(b"paid by the grown cluster", among=old[:2])
    need(paid["outcome"] == "committed", "the grown cluster took no write")

    for v in everyone:
        v.alive() and v.stop()
        shutil.rmtree(f"/dev/shm/{name}-{v.name}")
    for snapshot in snapshots:
        snapshot.roll_back()
    for v in old:
        v.start()
    later = c.write(b"paid later", among=old, seconds=8)
    said = honest.status().get("waiting") or ""
    print(honest.name, "says:", said or honest.status().get("phase"))
    insist(later.get("position") != paid["position"], f"two writes were acknowledged at position {paid['position']}, both in epoch {honest.call('/v1/info')[1].get('epoch')}")
    [v.stop() for v in old]
    return (control or "of 5 voters" not in said) and f"the later write was {later['outcome']}"


for name in "abcdefgh":  # it is repeated if the voter stopped too late
    if ended := attempt(name):
        finish(f"in attempt {name}, {ended}")
need_luck(False, "the voter always learnt of the commit before it stopped")
