"""Only v3 has `archive_identity`, and it is down. Position 1 was trimmed before the archive began, so no validator has its payload.
A lookup of its ID with a token must still say that it committed at position 1, as every validator knows.

With --control v3 stays up. --old runs release 0.5.0.
"""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
cluster = Cluster(3)
vault, key = ROOT / "vault", ROOT / "archive.key"
vault.mkdir()
recipient = cluster.must("archive", "keygen", key).strip()
cluster[2].configure(archive_identity=str(key))
cluster.found()
first = cluster.write(b"pay 10")
need(first["outcome"] == "committed", f"the first write got {first}")
cluster.fill(20)
cluster.must("trim", "--through", 15, "--yes")
need(wait(lambda: all(v.status().get("first_position") == 16 for v in cluster), 30), "the trim did not reach every validator")
cluster.must("archive", "set", f"file://{vault}", "--recipient", recipient)
cluster.must("archive", "status", "--wait", "1m")
if "--control" not in sys.argv:
    cluster[2].stop()
need(cluster.write(among=cluster[:2])["outcome"] == "committed", "the majority does not commit")
done = cluster.weir("read", "--gateway", "shop", "--id", first["id"])
want(done.stdout.split()[:1] == ["1"], f"the lookup exited with {done.returncode}: {done.stderr.strip().splitlines()[-1:]}")
finish(f"the lookup said {done.stdout}")
