"""All three validators get new addresses, and `peers` is edited in each weir.yaml. The cluster starts and takes writes.
It must then survive a pause of its leader, or else not have started. --control keeps the addresses."""
from lab import *

cluster = Cluster(3).found()
cluster.fill(10)
need(cluster.whole(), "the cluster did not come up")
for v in cluster:
    v.stop(signal.SIGTERM)
if "--control" not in sys.argv:
    moved = {v.name: f"127.0.0.1:{next(ports)}" for v in cluster}
    for v in cluster:
        v.configure(peers=moved, listen=yaml.safe_load(v.config.read_text())["listen"] | {"peer": moved[v.name]})
for v in cluster:
    v.start()
if cluster.write()["outcome"] != "committed":
    need("--control" not in sys.argv, "the cluster did not start again")
    finish("the cluster does not start at the new addresses, so the operator knows at once: " + cluster[0].last_words())
time.sleep(3)
cluster.fill(10)
print(cluster.weir("status").stdout)
for v in cluster:  # one at a time, so a majority always runs
    v.process.send_signal(signal.SIGSTOP)
    time.sleep(4)
    v.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    answer = cluster.write(seconds=30)
    insist(answer["outcome"] == "committed", f"the cluster worked at its new addresses, but 30 s after a pause of {v.name} writes get {answer.get('reason')}; {v.last_words()}")
finish("the cluster survived a pause of each validator")
