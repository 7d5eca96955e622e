"""With --max-age, "the last records of a quiet log expire too" (retention: Limits).

Ten records are written and backed up, and the log then stays quiet while backups go on. With --control, there is no backup."""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3).found()
cluster.fill(10)
control or cluster.must("backup", ROOT / "backup")
cluster.must("retention", "--max-age", "2s", "--yes")
began = time.monotonic()


def expired():
    control or cluster.must("backup", ROOT / "backup")
    return cluster[0].status().get("first_position") == 11


done, status = wait(expired, 40, 1), cluster[0].status()
insist(done, f"40 s into a retention of 2 s, the log still starts at {status['first_position']}, though all {status['backed_up']} of its {status['last_position']} records are backed up")
finish(f"all ten records expired after {time.monotonic() - began:.0f} s")
