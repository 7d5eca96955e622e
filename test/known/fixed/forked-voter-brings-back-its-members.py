"""v2 is down and is removed. Then v1 goes back to a snapshot, v2 returns, and the operator vouches without v3, which accepts the loss. Later v3 comes back
as it is, is called FORKED, and is emptied, as the runbook says. The vouched cluster must go on, with its own members.
--control: v2 is not removed, so the lost branch holds only writes."""
from lab import *

c = Cluster(3)
for v in c:
    v.runtime = pathlib.Path("/dev/shm") / v.name
    v.configure(runtime_dir=str(v.runtime))
c.found()
need(c.whole(), "the cluster did not become whole")
v1, v2, v3 = c
c.fill(10)
v1.stop(signal.SIGTERM)
snapshot = Snapshot(v1.data)
v1.start()
need(wait(v1.ready, 20) and c.whole(), "v1 did not come back")
v2.stop(signal.SIGTERM)
for _ in range(300):
    need(c.write(among=[v1, v3])["outcome"] == "committed", "a plain write failed")
if "--control" not in sys.argv:
    c.must("validator", "remove", "v2", "--yes")
    need(wait(lambda: len(v3.status().get("validators", [])) == 2, 20), "v2 was not removed")
time.sleep(1)

for v in c:
    v.alive() and v.stop()
    shutil.rmtree(v.runtime)
snapshot.roll_back()
for v in v1, v2:
    v.start()
need(wait(lambda: all("missing: v3" in v.status().get("waiting", "") for v in (v1, v2)), 20), "the two do not wait for the third")
c.must("vouch", "--config", v1.config, "--without", "v3", "--members", "v1,v2,v3", "--confirm-keys", "--yes",
       "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest())
c.epoch = v1.call("/v1/info")[1]["epoch"]
need(c.write(among=[v1, v2])["outcome"] == "committed", "the vouched cluster took no write")
c.must("leader", "move", "v1")

v3.start()
need(wait(lambda: v1.status().get("forked_from"), 20), "no fork was seen")
time.sleep(5)
beside = c.write(among=[v1, v2], seconds=10)["outcome"]
v3.stop(signal.SIGTERM)
shutil.rmtree(v3.data)
v3.start()
whole = c.whole(30)
after = c.write(among=[v1, v2], seconds=10)["outcome"]
want(whole and beside == after == "committed", f"a write was {beside} beside the forked v3, and {after} after that was emptied; v3 {'rejoined' if whole else 'did not rejoin in 30 s'}, "
     f"v1 lists {[p['name'] for p in v1.status()['validators']]}, and v2 is {v2.status().get('phase')}")
finish("the vouched cluster went on, and v3 rejoined")
