"""Under capacity, a write of the largest size must get in.

max_backlog_bytes is the least that the cluster accepts, and a few small writes are always under way.
With --control the bound is twice that."""
from lab import *

cluster = Cluster(3, lab={"sync": "20ms"}).found()
cluster.fill(5)
least = 3 * (15 + 80 + 256 * 1024)
cluster.must("bound", "--max-backlog-bytes", least * (2 if "--control" in sys.argv else 1))
loads = [Load(cluster, among=[v], size=200, pause=0.003 * i) for v in cluster for i in range(4)]
time.sleep(3)
id, payload, began, reasons = new_id(), os.urandom(256 * 1024), time.monotonic(), []
while time.monotonic() - began < 20 and (answer := random.choice(cluster).write(payload, id))["outcome"] != "committed":
    reasons.append(answer["reason"])
    time.sleep(answer.get("retry_after_ms", 100) / 1000)
over = cluster.leader().status()["flow"]
for load in loads:
    load.stop()
print(sum(len(load.times) for load in loads), "small writes committed, and", sum(len(load.failures) for load in loads), "failed;", over)
want(answer["outcome"] == "committed", f"a 256 KiB write was refused {len(reasons)} times in 20 s ({set(reasons)}), obeying every hint")
finish(f"the large write committed after {len(reasons)} refusals")
