"""One voter of three goes back to a snapshot, while the only other holder of some writes is down. Those writes must survive.

Default settings. With --control the folder comes back as a plain copy, and not as a snapshot.
"""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
v1, v2, v3 = cluster
cluster.fill(5)
time.sleep(1)
v3.stop()  # down for a while, so it has no newer note on v2
v2.stop(signal.SIGTERM)
earlier = Snapshot(v2.data)
v2.start()
cluster.leader([v1, v2])
paid = [cluster.write(b"paid", among=[v1, v2]) for _ in range(20)]
need(all(answer["outcome"] == "committed" for answer in paid), "a plain write did not commit")
v1.stop()
v2.stop()

earlier.roll_back(as_copy=control)
v2.start()
v3.start()
other = cluster.write(b"other", among=[v2, v3], seconds=8)
print("with v2 and v3 alone, a write is", other["outcome"], other.get("position") or other.get("reason"))
gone = lambda: [answer for answer in paid if v3.call(f"/v1/lookup?gateway=shop&id={answer['id']}")[0] == 404]
lost = gone() if other["outcome"] == "committed" else []
want(not lost, f"{len(lost)} of {len(paid)} acknowledged writes are gone from the log, position {other.get('position')} was given out twice, "
               f"and the epoch is still {v2.call('/v1/info')[1].get('epoch')}")

v1.start()  # its disk is intact
cluster.whole(20)
time.sleep(5)
at = paid[0]["position"]
seen = {v.name: base64.b64decode(r[0]["payload"]).decode() for v in cluster if (r := v.call(f"/v1/records?from={at}&limit=1&min_position={at}")[1].get("records"))}
print(cluster.weir("validator", "list").stdout, end="")
print("with all three up, a write gets", {v.name: (answer := v.write()).get("reason") or answer["outcome"] for v in cluster})
want(set(seen.values()) == {"paid"}, f"with v1 back, position {at} reads {seen}")
finish("every acknowledged write is in the log")
