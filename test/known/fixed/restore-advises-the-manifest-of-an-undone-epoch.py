"""A cluster was once restored from a backup, and has run since. A second restore from that backup is given up. A restore from the
archive then offers only the long undone first epoch or the abandoned one, and either loses all of the real cluster's writes.

With --control the real cluster has written more than the first restore undid."""
from lab import *
import re

c = Cluster(3).found()
vault = ROOT / "vault"
vault.mkdir()
archived = lambda: c.must("archive", "status", "--wait", "1m")
c.must("archive", "set", f"file://{vault}", "--no-encryption")
c.fill(10)
c.must("backup", ROOT / "backup")
c.fill(40)
archived()

restore(c, ROOT / "backup")
c.acked.clear()
c.fill(60 if "--control" in sys.argv else 20)
archived()

restore(c, ROOT / "backup")  # which is given up, since the archive has more
archived()
refusal = c.weir("restore", f"file://{vault}", "--drill", ROOT / "drill").stderr
print(refusal)
advice = re.search(r"--manifest (\S+) to keep", refusal)
need(advice, "the restore gave no advice")
restore(c, f"file://{vault}", "--manifest", advice[1])
held = {r["id"] for r in records(c)}
lost = set(c.acked) - held
want(not lost, f"the manifest that was advised to keep the records lost {len(lost)} of the last working epoch's {len(c.acked)} archived writes, and brought back {len(held) - 10} undone ones")
finish("the advised manifest keeps the last working epoch's writes")
