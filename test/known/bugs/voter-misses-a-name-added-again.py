"""v3 is swapped for v4, and then back under its old name. v2 dies between that command's ticket and its commit. Later v1 dies and
v2 returns, so v2 and v3 are a majority, and must commit. With --control v2 dies just after the addition."""
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
v1, v2, v3 = cluster
cluster.leader() is v1 or cluster.must("leader", "move", "v1")
cluster.append(v4 := Validator(cluster, "v4", next(ports)))
cluster.must("init", "--dir", cluster.folder, "--add", f"v4={v4.host}:{v4.port}")
v4.start()
cluster.must("validator", "add", "v4", f"{v4.host}:{v4.port + 2}")
need(cluster.whole(), "v4 did not join")
cluster.must("validator", "remove", "v3")
need(cluster.whole(count=3), "v3 was not removed")
v3.stop()
shutil.rmtree(v3.data)
time.sleep(2)

add = {"add_validator": {"name": "v3", "address": f"{v3.host}:{v3.port + 2}"}}
code, answer = v1.call("/v1/admin?ticket=new", add)
need(code == 428, f"the command got no ticket: {answer}")
"--control" in sys.argv or v2.stop()
code, answer = v1.call("/v1/admin?ticket=" + answer["ticket"], add)
need(code == 200, f"v3 was not added: {answer}")
time.sleep(2)
v2.alive() and v2.stop()
v3.start()
need(wait(lambda: v3.status().get("phase") == "follower", 30), "v3 did not become a voter")
cluster.must("validator", "remove", "v4", "--endpoint", v1.url)
need(wait(lambda: len(v3.status().get("validators", [])) == 3, 30), "v4 was not removed")
time.sleep(2)
v4.stop(), v1.stop(), v2.start()
answer = cluster.write(among=[v2, v3])
want(answer["outcome"] == "committed", f"two of three voters committed nothing in 15 s, and v2 says: {v2.status().get('waiting')}")
finish("the majority committed")
