"""A second backup, which retention does not follow, holds every record. A command follows, and a retention that waits for no backup trims the quiet
log through that entry. The second backup can never go on, though no record is missing between it and the cluster.

The cause is run.copyAll in internal/operator/backup/backup.go, which needs every entry
after its last, including those that change no record. Only the followed backup's end holds a trim back to the last batch.

With --control the second backup is given --rely."""
from lab import *

c = Cluster(1).found()
c.fill(5)
c.must("backup", ROOT / "first")
c.fill(5)
c.must("backup", ROOT / "second", *["--rely"] * ("--control" in sys.argv))
c.must("retention", "--max-age", "8s", "--only-backed-up=false", "--yes")
need(wait(lambda: c[0].status()["first_position"] == 11, 90), "the records did not expire")
time.sleep(12)  # the log stays quiet for longer than the retention
c.fill(1)
done = c.weir("backup", ROOT / "second")
want(done.returncode == 0, f"the backup holds 1 to 10, the cluster holds 11, and the next run exits with {done.returncode}: {done.stderr}")
finish("the backup went on")
