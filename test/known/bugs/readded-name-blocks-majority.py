"""A healthy majority of the voters elects a leader, also after a name has been used again.

v4 stands in for v3, which is removed for repair. Later, while v2 is down, v3 is added again and v4 is removed.
Then all hosts restart, and v1 does not come back. v2 and v3 are two of three voters, with their data intact.
--control: the repaired host comes back under a new name."""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
v1, v2, v3 = cluster


def lay_out(name):
    v = Validator(cluster, name, next(ports))
    cluster.must("init", "--dir", cluster.folder, "--add", f"{name}=127.0.0.1:{v.port}")
    cluster.append(v)
    return v


def members(*expected, down=()):
    def test():
        listed = json.loads(cluster.weir("validator", "list", "--json").stdout or "[]")
        return {p["name"] for p in listed} == {v.name for v in expected + down} and all(
            p["voter"] and p["current"] for p in listed if p["name"] in [v.name for v in expected])
    need(wait(test, 30, 0.2), f"the members did not become {[v.name for v in expected + down]}")


def add(v):
    v.start()
    cluster.must("validator", "add", v.name, f"127.0.0.1:{v.port + 2}")


cluster.fill(5)
v4 = lay_out("v4")
add(v4)
members(v1, v2, v3, v4)
cluster.must("validator", "remove", "v3")
members(v1, v2, v4)
v3.stop(signal.SIGTERM)
shutil.rmtree(v3.data)
time.sleep(2)

v2.stop(signal.SIGTERM)
back = lay_out("v5") if control else v3
add(back)
members(v1, back, v4, down=(v2,))
cluster.must("validator", "remove", "v4")
members(v1, back, down=(v2,))
v4.stop(signal.SIGTERM)
need(cluster.write(among=[v1, back])["outcome"] == "committed", "no write committed after the change")
time.sleep(2)

v1.stop()
back.stop()
v2.start()
time.sleep(2)
back.start()
answer = cluster.write(among=[v2, back], seconds=65)
status = cluster.weir("status")
print(status.stdout, *(f"{v.name}: {v.status().get('waiting')}" for v in (v2, back)), sep="\n")
insist(answer["outcome"] == "committed", f"two of three voters ran intact and linked for 65 s, and elected no leader: writes get {answer.get('reason')}")
cluster.audit([v2, back])
finish("the two remaining voters elected a leader")
