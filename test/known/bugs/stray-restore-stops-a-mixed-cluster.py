"""A cluster that takes writes is not stopped by a restored validator that takes none (docs/backup.md, Restoring), also during an upgrade.

A restore on v1 misses the live v2, which runs release 0.3.0, and v3. Each is started again within 2 s after it exits. It needs a race,
so there are up to 15 rounds. With --control v2 runs this release.
"""
from lab import *
import cluster as library

RELEASE_0_3_0 = PROGRAMS / "weir-0.3.0"
if not RELEASE_0_3_0.exists():
    RELEASE_0_3_0 = ROOT / "weir-0.3.0"
    tool("sh", "-c", f"mkdir {ROOT}/old && git archive 3f5b9a9 | tar -x -C {ROOT}/old && cd {ROOT}/old && go build -buildvcs=false -o {RELEASE_0_3_0} ./cmd/weir")


def start(v):
    library.WEIR = RELEASE_0_3_0 if v.name == "v2" and "--control" not in sys.argv else WEIR
    v.start()
    library.WEIR = WEIR


for attempt in range(15):
    v1, *live = cluster = Cluster(3, name=f"a{attempt}")
    for v in cluster:
        start(v)
    need(cluster.found().whole(), "the cluster did not come up")
    cluster.must("backup", cluster.folder / "backup")
    cluster.weir("leader", "move", "v2")
    v1.stop()
    shutil.rmtree(v1.data)
    cluster.leader(live)
    done = run(cluster, APART, "restore", cluster.folder / "backup", "--config", v1.config)
    need(not done.returncode, done.stderr)
    start(v1)
    if not wait(lambda: not v1.alive(), 4):
        for _ in range(12):
            for v in cluster:
                v.alive() or start(v)
            time.sleep(2)
        insist(cluster.write(among=live, seconds=5)["outcome"] == "committed", f"in round {attempt + 1} the live cluster stopped for good: {live[1].last_words()}")
    for v in cluster:
        v.alive() and v.stop()
finish("the restored validator yielded in every round")
