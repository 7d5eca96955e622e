"""A bare majority elects a leader, takes no write and is killed. One of the two goes back to a snapshot from before that, and commits
with the third. No write was forgotten, so the cluster must go on working when the other returns. It tries until the forgotten
term is not the lower. Default settings. With --control nothing goes back."""
from lab import *

control = "--control" in sys.argv
for attempt in "abcdefgh":
    cluster = Cluster(3, name=attempt).found()
    need(cluster.whole(), "the cluster did not come up")
    v1, v2, v3 = cluster
    cluster.fill(5)
    time.sleep(1.5)
    for v in cluster:
        v.stop()
    earlier = Snapshot(v1.data)
    v1.start(), v2.start()
    first = cluster.leader([v1, v2]).status()["term"]
    v2.stop(), v1.stop()
    control or earlier.roll_back()
    v1.start(), v3.start()
    second = cluster.leader([v1, v3]).status()["term"]
    if control or first >= second:
        break
    v1.stop(), v3.stop()
else:
    finish("the forgotten term was always the lower")
paid = [cluster.write(b"paid", among=[v1, v3]) for _ in range(20)]
need(all(answer["outcome"] == "committed" for answer in paid), "a plain write did not commit")
load = Load(cluster, [v1, v3])
v2.start()
time.sleep(10)
gap = load.stop()
print(cluster.weir("validator", "list").stdout, end="")
for v in cluster:
    print(v.name, *v.log.read_text().splitlines()[-5:], sep="\n  ")
    want(v.alive(), f"{v.name} exited: {v.last_words()}")
    want(v.call(f"/v1/lookup?gateway=shop&id={paid[0]['id']}", timeout=2)[0] != 404, f"{v.name} denies an acknowledged write")
leaders = v3.log.read_text().count("new leader")
figure = (f"with terms {first} and {second}, v3 saw {leaders} leaders, {len(load.failures)} of {len(load.failures) + len(load.times) - 1} writes failed, "
          f"the longest gap was {gap:.1f} s, and the forks known are {[v.status().get('forked_from') for v in cluster]}")
want(cluster.whole(2) and leaders < 6 and gap < 3, figure)
finish(figure)
