"""A consumer whose next record is in the archive is shown as only as far behind as the log's oldest untrimmed record.

The consumer reads nothing for 70 s. Then its ten records are trimmed into the archive. --control trims nothing.
"""
from lab import *

cluster = Cluster().found()
(ROOT / "vault").mkdir()
cluster.must("archive", "set", f"file://{ROOT}/vault", "--no-encryption")
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(10)
written = time.monotonic()
time.sleep(70)
cluster.fill(1)
need("--control" in sys.argv or wait(lambda: cluster.weir("trim", "--through", 10, "--yes").returncode == 0, 20, 1), "the trim failed")
time.sleep(3)


def lag(v):
    return v.call("/v1/consumers")[1]["consumers"][0]["lag_seconds"]


before = lag(cluster[0])
cluster.must("consumer", "resume", "books", "--from", 2, "--skip-unread")  # as if its worker had applied one record
time.sleep(3)
age = time.monotonic() - written
print(before, cluster.must("consumer", "list"))
want(lag(cluster[0]) > age - 15, f"the consumer's next record is {age:.0f} s old, but its lag has gone from {before} s to {lag(cluster[0])} s")
finish(f"the lag is {lag(cluster[0])} s")
