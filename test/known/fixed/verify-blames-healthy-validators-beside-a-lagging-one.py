"""The log has an archive. One validator was down during a trim, and is catching up on a slow disk. Nothing is damaged, so `weir verify --cluster` must find no problem.
It names the healthy validators as problems, and exits with 1.

With --control there is no archive. With --old everything is release 0.5.0."""
from lab import *
import cluster as library

if "--old" in sys.argv:
    library.WEIR = WEIR_0_5_0
cluster = Cluster(3, lab={}).found()
if "--control" not in sys.argv:
    (ROOT / "vault").mkdir()
    cluster.must("archive", "set", f"file://{ROOT}/vault", "--no-encryption")
cluster.fill(5)
late = next(v for v in cluster if v is not cluster.leader())
others = [v for v in cluster if v is not late]
late.stop(signal.SIGTERM)
for _ in range(70):
    need(cluster.write(os.urandom(100 << 10), among=others)["outcome"] == "committed", "a plain write failed")
need(wait(lambda: cluster.weir("trim", "--through", 30, "--yes").returncode == 0, 60, 1), "the trim failed")
late.configure(lab={"sync": "10ms", "mib_per_s": 1})
late.start()
need(wait(lambda: late.status().get("leader"), 30), "the validator did not start")
done = cluster.weir("verify", "--cluster")
blamed = [line for line in done.stdout.splitlines() if any(line.startswith(f"problem: {v.name} ") for v in others)]
want(not blamed, f"weir verify --cluster exits with {done.returncode}, and says: {'; '.join(blamed)}")
finish(f"weir verify --cluster exits with {done.returncode}: {done.stdout} {done.stderr}")
