"""One of three validators lacks `archive_identity`. A lookup with a token lists all three, and two can serve the archive, so it must return the whole record.

With --control all three have the key."""
from lab import *

cluster = Cluster(3)
vault, key = ROOT / "vault", ROOT / "archive.key"
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
for v in cluster if "--control" in sys.argv else cluster[1:]:
    v.configure(archive_identity=str(key))
cluster.found()
first = cluster.write(b"pay 10")
need(first["outcome"] == "committed", f"the first write got {first}")
cluster.fill(20)
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
cluster.must("archive", "status", "--wait", "1m")
cluster.must("trim", "--through", 15, "--yes")
need(wait(lambda: all(v.status().get("first_position") == 16 for v in cluster), 30), "the trim did not reach every validator")
lines = [cluster.must("read", "--gateway", "shop", "--id", first["id"]) for _ in range(30)]
short = [line for line in lines if not line.endswith("\tpay 10\n")]
want(not short, f"{len(short)} of 30 equal lookups lacked the payload: {short[:1]}")
finish("every lookup got the archived record")
