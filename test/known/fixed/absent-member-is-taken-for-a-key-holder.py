"""The archive is encrypted, and no validator has its key. The log holds positions 16 to 20. v3's host dies, and the other two restart later, in turn.
They now take v3 for a holder of the key: a new consumer is placed in the archive and gets no record, and --skip-trimmed does not free it.

--control restarts the two before v3 dies. --old runs release 0.5.0.
--added has no fault: a replica is added, and its host is not yet started.
"""
from lab import *
import cluster as rig

if "--old" in sys.argv:
    rig.WEIR = WEIR_0_5_0
cluster = Cluster(3).found()
(ROOT / "vault").mkdir()
recipient = cluster.must("archive", "keygen", ROOT / "archive.key").strip()
cluster.fill(20)
cluster.must("archive", "set", f"file://{ROOT}/vault", "--recipient", recipient)
cluster.must("archive", "status", "--wait", "1m")
need(wait(lambda: cluster.weir("trim", "--through", 15, "--yes").returncode == 0, 60, 1), "the trim failed")


def restart():
    for v in cluster[:2]:
        v.stop(signal.SIGTERM)
        v.start()
        need(wait(v.ready, 30), f"{v.name} did not return")
    time.sleep(6)


if "--added" in sys.argv:
    cluster.must("validator", "add", "r1", f"127.0.0.1:{next(ports) + 2}", "--replica")
else:
    for step in (restart, cluster[2].stop) if "--control" in sys.argv else (cluster[2].stop, restart):
        step()
cluster.leader()
time.sleep(3)
cluster.must("consumer", "add", "audit", "--shards", 1)
skip = cluster.weir("consumer", "resume", "audit", "--skip-trimmed")
out = ROOT / "out"
spawn(rig.WEIR, "tail", "--consumer", "audit", "--shard", 0, "--json", env=cluster.env, stdout=open(out, "w"), stderr=open(ROOT / "err", "w"))
wait(lambda: len(out.read_text().splitlines()) == 5, 30, 0.5)
read = cluster[0].call("/v1/records?from=1")
print(skip.stdout, skip.stderr, cluster.must("consumer", "list", "audit"), (ROOT / "err").read_text()[-400:], read)
want(len(out.read_text().splitlines()) == 5, f"in 30 s a new consumer got {len(out.read_text().splitlines())} of the log's 5 records, even after --skip-trimmed")
want(read[0] == 410, f"a read from 1 gets {read[0]} where `trimmed` is due")
finish("the new consumer got the log's records, and a read from 1 was told of the trim")
