"""Every validator has a Kafka port, and only one has `archive_identity`. A consumer with --hold-retention begins in the archive, and franz-go
reads and commits every record. The group's coordinator has no key, so its quiet shards stay in the archive for ever, and nothing can be trimmed.

--control gives every validator the key.
"""
from lab import *

tool("go", "build", "-C", "test/kafka", "-o", ROOT / "member", "./programs/member")
cluster = Cluster(3)
vault, key, holder = ROOT / "vault", ROOT / "archive.key", cluster[2]
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
for v in cluster:
    v.kafka = f"127.0.0.1:{next(ports)}"
    v.configure(listen=yaml.safe_load(v.config.read_text())["listen"] | {"kafka": v.kafka})
for v in cluster if "--control" in sys.argv else [holder]:
    v.configure(archive_identity=str(key))
cluster.found()
cluster.fill(20)
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the first trim failed")
need(cluster.whole(), "the cluster is not whole")
cluster.must("consumer", "add", "fraud", "--hold-retention")
spawn(ROOT / "member", ",".join(v.kafka for v in cluster), cluster.token, stdout=open(ROOT / "got", "w"))
cluster.fill(20)
need(wait(lambda: set(map(str, range(1, 41))) <= set((ROOT / "got").read_text().split()), 30), "the group did not get every record")
cluster.must("archive", "status", "--wait", "1m")
trim = lambda: cluster.weir("trim", "--through", 30, "--yes")
wait(lambda: trim().returncode == 0, 40, 1)
listing, last = cluster.must("consumer", "list", "fraud"), trim()
print(listing)
want(last.returncode == 0, f"40 s after the group had all 40 records, a trim through 30 got: {last.stderr}")
finish("the trim went through")
