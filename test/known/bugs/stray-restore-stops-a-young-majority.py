"""A cluster that takes writes is not stopped by a restored validator that takes none (docs/backup.md, Restoring).

v2 and v3 run release 0.3.0, and have only just started when v1, restored while they were down, meets them. With --control they have run for 4 s.
"""
from lab import *

v1, *live = cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
cluster.must("backup", ROOT / "backup")
for v in cluster:
    v.stop()
shutil.rmtree(v1.data)
cluster.must("restore", ROOT / "backup", "--config", v1.config)
for v in live:
    v.process = spawn(WEIR_0_3_0, "serve", "--config", v.config, stdout=open(v.log, "ab"), stderr=subprocess.STDOUT)
need(cluster.write(among=live)["outcome"] == "committed", "the two took no write")
"--control" in sys.argv and time.sleep(4)
v1.start()
wait(lambda: not all(v.alive() for v in cluster), 20)
want(all(v.alive() for v in live), "the majority that had taken a write was stopped")
finish("the restored validator yielded")
