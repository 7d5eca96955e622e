"""Only v3, which the readers use, has `archive_identity`. While it restarts, the others take the archive for unserved.

The archive holds positions 1 to 15, and the log 16 to 20. A consumer that is added meanwhile silently starts at 16, and
`resume --skip-trimmed` moves another there. --control leaves v3 running.
"""
from lab import *

control = "--control" in sys.argv
cluster = Cluster(3)
vault, key, holder = ROOT / "vault", ROOT / "archive.key", cluster[2]
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
holder.configure(archive_identity=str(key))
cluster.found()
cluster.fill(20)
at = lambda v: ("--endpoint", v.url)
cluster.must("consumer", "add", "slow", "--shards", 1)
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient, *at(holder))
cluster.must("archive", "status", "--wait", "1m", *at(holder))
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes", *at(holder)).returncode == 0, 60, 1), "the trim failed")
need(len(records(cluster, "--from", 1, *at(holder))) == 20, "v3 does not serve the archive")
if not control:
    holder.stop(signal.SIGTERM)
time.sleep(3)
print(cluster.must("consumer", "add", "audit", "--shards", 1, *at(cluster[0])))
print(cluster.must("consumer", "list", *at(cluster[0])))
read = cluster[0].call("/v1/records?from=1")
print(read)
print(cluster.weir("consumer", "resume", "slow", "--skip-trimmed", *at(cluster[0])))
if not control:
    holder.start()
need(cluster.whole(), "v3 did not return")
for name, how in [("audit", "was added"), ("slow", "got --skip-trimmed")]:
    out = ROOT / name
    spawn(WEIR, "tail", "--consumer", name, "--shard", 0, "--json", *at(holder), env=cluster.env, stdout=open(out, "w"), stderr=subprocess.DEVNULL)
    got = lambda: [json.loads(line)["position"] for line in out.read_text().splitlines()]
    need(wait(lambda: 20 in got(), 20, 0.5), f"the worker of {name} got {got()}")
    want(got()[0] == 1, f"the consumer that {how} during the restart began at {got()[0]}, although v3 serves the log from 1")
finish("both consumers got every record")
