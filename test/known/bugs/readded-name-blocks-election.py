"""Two of three voters, both running with their data and in reach of each other, must elect a leader.

The host v3 is swapped for v4, and later swapped back while v2 is down. v2 returns, and v1 dies at about the same time.
With --control, the host comes back under a name that the log has never had."""
from lab import *

cluster = Cluster(3).found()
v1, v2, v3 = cluster


def lay_out(name):
    v = Validator(cluster, name, next(ports))
    cluster.must("init", "--dir", cluster.folder, "--add", f"{name}={v.host}:{v.port}")
    cluster.append(v)
    return v


def view():
    return {p["name"]: p for p in cluster.leader().status().get("validators", [])}


def swap(old, new):
    """As the runbook says: add, wait until it votes, remove, and stop the old one once it is no longer listed."""
    new.start()
    cluster.must("validator", "add", new.name, f"{new.host}:{new.port + 2}")
    need(wait(lambda: (p := view().get(new.name)) and p["voter"] and p["current"], 30), f"{new.name} did not come to vote")
    cluster.must("validator", "remove", old.name)
    need(wait(lambda: (listed := view()) and old.name not in listed, 30), f"{old.name} was not removed")
    time.sleep(2)
    old.stop(signal.SIGTERM)
    shutil.rmtree(old.data)
    cluster.fill(10)


v4 = lay_out("v4")
third = lay_out("v5") if "--control" in sys.argv else v3
cluster.fill(10)
swap(v3, v4)
time.sleep(2)
v2.stop()
swap(v4, third)
need(sorted(view()) == ["v1", "v2", third.name], f"the members are {sorted(view())}")

v1.stop()
v2.start()
began = time.monotonic()
answer = cluster.write(among=[v2, third], seconds=30)
for v in v2, third:
    print(v.name, "says:", v.status().get("waiting") or "nothing is in the way")
insist(answer["outcome"] == "committed",
     f"v2 and {third.name} are two of the three voters, with their data and in reach, yet elected no leader in 30 s; writes get {answer.get('reason')}")
took = time.monotonic() - began
cluster.audit([v2, third])
finish(f"v2 and {third.name} took a write {took:.1f} s after v2 was started")
