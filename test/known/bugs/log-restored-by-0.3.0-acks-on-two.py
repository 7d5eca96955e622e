"""A write is acknowledged only once a majority has it (B1), also in a log that release 0.3.0 restored.

Three of five have rejoined, all on this release, and one of them stops. With --control this release restores it.
"""
from lab import *

restorer = WEIR
if "--control" not in sys.argv:
    restorer = ROOT / "weir-0.3.0"
    tool("sh", "-c", f"mkdir {ROOT}/old && git archive 3f5b9a9 | tar -x -C {ROOT}/old && cd {ROOT}/old && go build -trimpath -buildvcs=false -o {restorer} ./cmd/weir")
cluster = Cluster(5).found()
cluster.fill(5)
cluster.must("backup", ROOT / "backup")
for v in cluster:
    v.stop()
    shutil.rmtree(v.data)
done = subprocess.run([restorer, "restore", ROOT / "backup", "--config", cluster[0].config], capture_output=True, text=True)
need(not done.returncode, done.stderr)
for v in cluster[:3]:
    v.start()
need(cluster.write(among=cluster[:3], seconds=30)["outcome"] == "committed", "three of five took no write")
cluster[2].stop()
written = cluster.write(among=cluster[:2], seconds=6)
want(written["outcome"] != "committed", f"position {written.get('position')} was acknowledged on two of five")
finish("two of five acknowledged nothing")
