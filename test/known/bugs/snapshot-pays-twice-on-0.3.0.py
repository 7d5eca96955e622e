"""The validator still runs release 0.3.0. An outbox goes back to a snapshot, after the log has trimmed its later transfer.
The merchant repeats that transfer's PUT, and it must not be paid again.

With --remembered the log remembers trimmed IDs. With --control the validator runs this release.
"""
from lab import *

(validator,) = cluster = Cluster(1).found()
validator.stop(signal.SIGTERM)
validator.process = spawn(WEIR if "--control" in sys.argv else WEIR_0_3_0, "serve", "--config", validator.config,
                          stdout=open(validator.log, "ab"), stderr=subprocess.STDOUT)
need(wait(lambda: validator.call("/readyz")[0] == 200, 60), "the validator did not start")
box = Outbox(cluster)
need(box.start() and box.put("first", query="?wait=20s", timeout=25)[0] == 200, "the first transfer did not commit")
box.stop(signal.SIGTERM)
snapshot = Snapshot(box.folder)
need(box.start() and box.put("sale", query="?wait=20s", timeout=25)[0] == 200, "the sale did not commit")
box.stop(signal.SIGTERM)
sale = records(cluster)[-1]
cluster.must("retention", "--max-age", "2s", "--remember-ids", "forever" if "--remembered" in sys.argv else "0", "--yes")


def trimmed():
    code, answer = validator.call(f"/v1/lookup?gateway=shop&id={sale['id']}")
    return answer.get("trimmed") if "--remembered" in sys.argv else code == 410


need(wait(trimmed, 60, 0.2), "the log trimmed nothing")
time.sleep(3)  # a validator forgets in its own time
snapshot.roll_back()
need(box.start(), f"the outbox did not start on the snapshot: {box.last_words()}")
code, answer = box.put("sale", query="?wait=8s", timeout=25)
want(answer.get("state") != "committed" or answer["position"] == sale["position"],
     f"the sale was paid at position {sale['position']}, and again at {answer.get('position')}")
finish(f"the repeat got {code} {answer.get('state') or answer.get('reason')}")
