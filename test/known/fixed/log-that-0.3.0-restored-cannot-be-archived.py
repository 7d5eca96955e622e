"""A log that 0.3.0 restored from a pruned backup with --all-history can never upload to an archive, which then holds every trim.

With --control that restore had no --all-history.
"""
import cluster as programs
from lab import *

programs.WEIR = WEIR_0_3_0
cluster, backup = Cluster(3, lab={"segment_bytes": 65536, "index_span": 64}).found(), ROOT / "backup"
cluster.fill(200, 30000)
cluster.must("backup", backup, "--file-size", "64KiB")
cluster.must("trim", "--through", 120, "--yes")
time.sleep(4)
cluster.fill(10)
need(json.loads(cluster.must("backup", backup, "--prune", "--json"))["first_position"] > 1, "nothing was pruned")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
    v.data.with_suffix(".journal").unlink(missing_ok=True)
cluster.must("restore", backup, "--config", cluster[0].config, *["--all-history"] * ("--control" not in sys.argv))
for v in cluster:
    v.start()
need(cluster.whole(), "the cluster is not whole")
for v in cluster:
    v.stop(signal.SIGTERM)
programs.WEIR = WEIR
for v in cluster:
    v.start()
need(cluster.whole(), "the upgraded cluster is not whole")
cluster.must("upgrade", "finish")

cluster.must("backup", ROOT / "second", "--rely")
(ROOT / "vault").mkdir()
cluster.weir("archive", "set", f"file://{ROOT}/vault", "--no-encryption")
waited, trim = cluster.weir("archive", "status", "--wait", "20s"), cluster.weir("trim", "--through", 150, "--yes")
want(waited.returncode == 0, waited.stderr)
want(trim.returncode == 0, trim.stderr)
finish("the log is archived, and can be trimmed")
