"""`weir recover --drop-from-damage` must recover the only surviving folder, up to its first damaged entry.

The log has a retention and remembers IDs for ever, as an upgraded log does. With --control, it forgets IDs with their records.
"""
import re
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
cluster.must("retention", "--max-age", "30d", "--remember-ids", "0" if "--control" in sys.argv else "forever", "--yes")
written, leader = {}, cluster.leader()
for _ in range(200):
    writes = [(os.urandom(500), new_id()) for _ in range(100)]
    results = leader.call("/v1/writes", {"writes": [cluster.sign(id, payload) for payload, id in writes]})[1].get("results", [])
    written |= {r["position"]: w for w, r in zip(writes, results) if r["outcome"] == "committed"}
time.sleep(3)
survivor = cluster[0]
for v in cluster:
    v.stop(signal.SIGTERM)
for v in cluster[1:]:
    shutil.rmtree(v.data)

# One bit goes bad, two thirds of the way through the log. Nothing has been trimmed.
file = max(survivor.data.glob("log-segment-*"), key=lambda f: f.stat().st_size)
with open(file, "r+b") as f:
    f.seek(at := file.stat().st_size * 2 // 3)
    byte = f.read(1)[0]
    f.seek(at)
    f.write(bytes([byte ^ 1]))

plain = cluster.weir("recover", "--config", survivor.config, "--yes")
print(plain.stderr.strip())
need("--drop-from-damage" in plain.stderr, "the damage went unnoticed")
intact = int(re.search(r"positions (\d+)", plain.stderr)[1]) - 1
done = cluster.weir("recover", "--config", survivor.config, "--yes", "--drop-from-damage")
insist(done.returncode == 0, f"with --drop-from-damage it exited with {done.returncode}, so {intact} intact records cannot be recovered: {done.stderr}")
for v in cluster:
    v.start()
need(cluster.whole(), "the recovered cluster did not come up")
kept = max(p for p in written if p <= intact)
again, lost = cluster.write(*written[kept]), cluster.write(*written[min(p for p in written if p > intact + 10)])
want(again.get("position") == kept and again.get("duplicate"), f"the retry of position {kept} got {again}")
want(lost.get("position") == intact + 1 and not lost.get("duplicate"), f"the retry of a lost write got {lost}")
finish(f"the recovery kept positions 1 to {intact}, and a lost write committed as new")
