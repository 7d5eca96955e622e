"""The cursor of a read with only `--since` is refused for a later `--since` with an `--until`, which is narrower, and skips nothing.

With --control the first read has that `--until` too."""
from lab import *

cluster, until = Cluster(1).found(), ["--until", "2099-01-01"]
cluster.fill(2)
cursor = records(cluster, "--since", "2020-01-01", *until * ("--control" in sys.argv), "--undated", "include")[0]["cursor"]
done = cluster.weir("read", "--since", "2020-02-01", *until, "--undated", "include", "--cursor", cursor)
want(done.returncode == 0, f"the narrower read exited with {done.returncode}: {done.stderr}")
finish("the cursor is taken")
