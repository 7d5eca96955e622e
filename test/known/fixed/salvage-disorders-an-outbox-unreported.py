"""An outbox pays 60 transfers in order. A salvage loses some early ones, which the outbox sends again, behind later ones.
Its status must then say that they are out of order, as that of 0.4.0 did.

With --control the backup is intact."""
from lab import *

cluster = Cluster(3, lab={"outbox_turn": "2s"}).found()
outbox = Outbox(cluster, "--check-every", "1s")
need(outbox.start(), f"the outbox did not start: {outbox.last_words()}")
payloads = [b"%02d " % i + os.urandom(1000) for i in range(60)]
for i, payload in enumerate(payloads):
    need(outbox.put(f"sale-{i}", payload, "?wait=8s")[0] == 200, "a transfer did not commit")
cluster.must("backup", ROOT / "backup")
if "--control" not in sys.argv:
    oldest = min(path for path in (ROOT / "backup" / "records").rglob("*") if path.is_file())
    data = bytearray(oldest.read_bytes())
    need(payloads[10] in data, "the payload is not in the first object")
    data[data.index(payloads[10]) + 500] ^= 1
    oldest.write_bytes(data)

restore(cluster, ROOT / "backup", "--salvage")
need(wait(lambda: outbox.status().get("epoch") == cluster.epoch, 30) and outbox.put("last", query="?wait=9s")[0] == 200, "the outbox did not follow the restore")
paid = [r["payload"] for r in records(cluster) if r["payload"] in payloads]
need(sorted(paid) == payloads, "not every transfer is in the log once")
want(paid == payloads or outbox.status().get("problems"), f"sale-{int(paid[-1][:2])} has committed behind sale-59, and the outbox lists no problem")
finish("the order holds, or the outbox says that it does not")
