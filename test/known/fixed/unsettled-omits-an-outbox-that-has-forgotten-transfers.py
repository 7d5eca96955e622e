"""An outbox takes 30 transfers before the month's deadline, with its line down. Damage then takes both copies of their book. It notices,
and reports to the cluster that transfers may be missing. `weir status --unsettled` must name the merchant.

With --control nothing is damaged, and the transfers commit."""
from lab import *

cluster = Cluster(1).found()
line = Proxy(cluster)
outbox = Outbox(cluster, "--endpoint", line.url, "--check-every", "2s")
need(outbox.start() and outbox.put("first", query="?wait=8s")[0] == 200, "the outbox does not work")
line.before = lambda path, body: (502, {}, b"bad gateway")
outbox.put_all("sale", 30, 100, callers=1)
outbox.stop(signal.SIGTERM)
time.sleep(1)
deadline = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
files = [path for path in (outbox.folder / "store").rglob("*") if path.is_file()]
for path in [] if "--control" in sys.argv else files:
    if ".book." in path.name:
        path.unlink()
line.before = lambda path, body: None
need(outbox.start(), f"the outbox did not start again: {outbox.last_words()}")
need("--control" in sys.argv or wait((outbox.folder / "store/FORGOTTEN").exists, 10), f"there is no notice: {[path.name for path in files]}")
time.sleep(67)
missing = 31 - len(records(cluster))
said = cluster.must("status", "--unsettled", deadline)
want(missing == 0 or "shop" in said, f"the log lacks {missing} transfers from before the deadline, and the status says: {said} " + cluster.must("status", "--gateway", "shop"))
finish(f"the log lacks {missing} transfers, and the status says: {said}")
