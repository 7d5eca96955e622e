"""A closed log file is moved out of the leader's folder. It must exit before it acknowledges anything more.
With --control the file is the newest one.
"""
from lab import *

cluster = Cluster(1).found()
v = cluster[0]
cluster.fill(280, 250_000)
most = 0
for _ in range(3):
    need(wait(v.ready, 20) and cluster.write()["outcome"] == "committed", "the validator takes no writes")
    time.sleep(random.random() / 2)
    file = (max if "--control" in sys.argv else min)(v.data.glob("log-segment-*"))
    file.rename(v.folder / file.name)
    acknowledged, end = 0, time.monotonic() + 5
    while v.alive() and time.monotonic() < end:
        acknowledged += v.write(timeout=1)["outcome"] == "committed"
    need(not v.alive(), "the validator did not exit")
    most = max(most, acknowledged)
    (v.folder / file.name).rename(file)
    v.start()
want(not most, f"the validator acknowledged {most} writes that were sent after its file had gone")
finish("it acknowledged nothing more")
