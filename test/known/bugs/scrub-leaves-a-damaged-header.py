"""Two running validators, one after the other, have the first block of a closed log file zeroed, and report it repaired.
The cluster must then survive a restart. With --control the block is the file's second.
With --newest it is the third block of the newest file, which holds small records and the state frames between them.
"""
from lab import *

cluster = Cluster(3).found()
cluster.fill(300, 100 if "--newest" in sys.argv else 250_000)
need(cluster.whole(), "the cluster is not whole")
for v in cluster[1:]:
    storage = lambda: v.status().get("storage", {})
    with open(min(v.data.glob("log-segment-*")), "r+b") as file:
        file.seek(8192 if "--newest" in sys.argv else 4096 if "--control" in sys.argv else 0)
        file.write(bytes(4096))
    damaged_at = time.monotonic()
    mended = lambda: (s := storage()) and s["repairs"] > 0 and s["damaged"] == 0 and s["scrub_age_seconds"] < time.monotonic() - damaged_at
    need(wait(mended, 50, 0.2), f"the scrub of {v.name} did not repair the damage: {storage()}")
    time.sleep(2)
    need(cluster.whole() and mended(), f"{v.name} is not healthy after its repair")

for v in cluster:
    v.stop(signal.SIGTERM)
for v in cluster:
    v.start()
if cluster.write(seconds=20)["outcome"] != "committed":
    retired = [v.name for v in cluster if "retiring this validator" in v.log.read_text()]
    insist(False, f"v2 and v3 each reported the damage repaired, yet at the next start {retired} gave up their votes over it, and the cluster takes no writes")
need(cluster.whole(), "the cluster is not whole after the restart")
finish("the damage was repaired, and the cluster survived a restart")
