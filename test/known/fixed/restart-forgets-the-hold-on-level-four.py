"""During an upgrade, a daily job writes under a raw hash, which level 4 would refuse. That must delay the level for 25 hours.
The validator that took the write is then restarted cleanly. The job's next write must still commit.

With --control another validator is restarted."""
import cluster as library
from lab import *

library.WEIR = WEIR_0_4_0
cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not become whole")
library.WEIR = WEIR
cluster.env["WEIR_LOG_ID"] = str(cluster.log_id)


def restart(v):
    v.stop(signal.SIGTERM)
    v.start()
    need(wait(v.ready, 30) and cluster.whole(), f"{v.name} did not come back")
    time.sleep(1)


job = lambda: cluster.write(id=uuid.UUID(bytes=os.urandom(6) + b"\xff\xff\xff" + os.urandom(7)), among=cluster[:1])
for v in cluster:
    restart(v)
need(job()["outcome"] == "committed" and wait(lambda: "shop" in cluster.must("status"), 10, 0.5), "the job did not hold the level")
restart(cluster["--control" in sys.argv])
wait(lambda: cluster[0].call("/v1/info")[1].get("level", 0) >= 4, 80, 0.5)
answer = job()
want(answer["outcome"] == "committed", f"a minute after the restart the level rose for good, and the job's next write is {answer['outcome']}: {answer.get('reason')}")
finish("the level is still held")
