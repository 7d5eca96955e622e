"""After any `weir trim` that the cluster accepts, the backup that retention follows must be able to go on.

With --control, the trim names the backup's last position, and not one in the next batch.
"""
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
leader = cluster.leader()


def write_together(count):
    results = leader.call("/v1/writes", {"writes": [cluster.sign(new_id(), os.urandom(100)) for _ in range(count)]})[1].get("results", [{}])
    need(all(r.get("outcome") == "committed" for r in results), f"plain writes got {results[0]}")


cluster.must("retention", "--max-age", "40s", "--yes")  # so a quiet log's file is closed after 5 s; nothing expires in this check
write_together(50)
cluster.must("backup", ROOT / "backup")
need(wait(lambda: all((v.data / "log-segment-0000000000000002").exists() for v in cluster), 20), "no file was closed")
write_together(50)

trim = cluster.weir("trim", "--through", 50 if "--control" in sys.argv else 60, "--yes")
print("weir trim:", trim.returncode, trim.stdout.strip(), trim.stderr.strip())
wait(lambda: not any((v.data / "log-segment-0000000000000001").exists() for v in cluster), 6)
backup = cluster.weir("backup", ROOT / "backup")
want(backup.returncode == 0, f"the trim exited with {trim.returncode}, and the next backup with {backup.returncode}: {backup.stderr}")
finish("the backup went on after the trim: " + backup.stdout)
