"""The `weir` of release 0.2.0 removes one limit on retention as it changes the other. If it reports success, that limit must delete nothing more.

With --control the present `weir` does it.
"""
from lab import *

control = "--control" in sys.argv

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
cluster.must("retention", "--max-bytes", "2TB", "--max-age", "8s", "--yes")
done = subprocess.run([WEIR if control else OLD_WEIR, "retention", "--max-bytes", "3TB", "--max-age", "0"], env=cluster.env, input="", capture_output=True, text=True)
print(f"exit code {done.returncode}:", done.stdout + done.stderr, end="")
if done.returncode:
    finish("the command failed, and so promised nothing")
cluster.fill(20)
wait(lambda: cluster[0].status()["first_position"] > 20, 25)
first = cluster[0].status()["first_position"]
want(first == 1, f"`weir retention --max-age 0` exited with 0 and showed no limit by age, and that limit then deleted {first - 1} of 20 later records")
finish("the limit is gone, and no record was deleted")
