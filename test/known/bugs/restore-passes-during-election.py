"""A restore must refuse while two of three validators run with their data intact and are only electing a leader.

Every sync takes 1 s. With --control, the restore is run after the election.
"""
from lab import *

cluster = Cluster(3, lab={"sync": "1ms"}).found()
need(cluster.whole(), "the cluster did not come up")
cluster.fill(10)
cluster.must("backup", ROOT / "backup")
cluster.fill(10)
dead = cluster.leader()
others = [v for v in cluster if v is not dead]
for v in cluster:
    v.faults(sync_micros=1_000_000)
dead.stop()
shutil.rmtree(dead.data)
dead.data.with_suffix(".journal").unlink(missing_ok=True)
if "--control" in sys.argv:
    cluster.leader(among=others, seconds=60)
done = cluster.weir("restore", ROOT / "backup", "--config", dead.config)
if done.returncode:
    need("still running" in done.stderr, "the restore failed for another reason: " + done.stderr)
    finish("the restore refused: " + done.stderr[:120])
cluster.leader(among=others, seconds=60)
answer = cluster.write(among=others, seconds=30)["outcome"]
dead.start()
stopped = wait(lambda: not any(v.alive() for v in others), 30)
insist(False, f"the restore exited with 0 beside two intact validators, which went on to elect a leader (a write was {answer}); "
            f"once the restored one started, they {'both exited, with 11 acknowledged writes that it lacks' if stopped else 'ran on'}")
