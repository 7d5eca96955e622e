"""Two of three validators run 0.6.0, and were out of reach when this release restored a backup on the third. They take writes again beside it.
One of the two is then restarted. Both must go on, as two of this release do.

With --control the restored validator is stopped before the restart. With --old it is restored and run by 0.6.0 too."""
from lab import *
import cluster as library

library.WEIR = WEIR_0_6_0
cluster = Cluster(3).found()
cluster.fill(20)
stray, *live = cluster
cluster.must("backup", ROOT / "backup")
for v in cluster:
    v.stop(signal.SIGTERM)
shutil.rmtree(stray.data)
restorer = library.WEIR = WEIR_0_6_0 if "--old" in sys.argv else WEIR
flags = ["--confirm-keys", "--confirm-members", "--token-sha256", hashlib.sha256(cluster.token.encode()).hexdigest()]
cluster.must("restore", ROOT / "backup", "--config", stray.config, *flags)


def start(v):
    library.WEIR = restorer if v is stray else WEIR_0_6_0
    v.start()


for v in live:
    start(v)
need(cluster.write(among=live, seconds=30)["outcome"] == "committed", "the majority did not come back")
time.sleep(5)
start(stray)
time.sleep(15)
insist(all(v.alive() for v in live) and cluster.write(among=live)["outcome"] == "committed", f"the restored validator's start stopped the majority: {live[0].last_words()}")
if "--control" in sys.argv:
    stray.stop()
elif not stray.alive():  # as its supervisor would
    start(stray)
live[0].stop(signal.SIGTERM)
time.sleep(5)
start(live[0])
time.sleep(15)
for v in live:
    want(v.alive(), f"{v.name} has exited: {v.last_words()}")
want(cluster.write(among=live)["outcome"] == "committed", "nothing commits")
finish("the majority goes on")
