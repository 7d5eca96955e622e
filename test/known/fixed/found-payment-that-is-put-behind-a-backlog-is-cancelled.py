"""A caller finds a paid sale at a second outbox, and the first one's folder is lost. In an outage, the sale is put at the second behind a new
transfer, and a third outbox takes a cancellation of it. After a restore, the sale must be paid again. With --control it is not put."""
from lab import *

c = Cluster(1, lab={"outbox_turn": "2s"}).found()
payer, finder, canceller = boxes = [Outbox(c, "--check-every", "1s", name=name) for name in ("payer", "finder", "canceller")]
for box in boxes:
    need(box.start() and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
c.must("backup", ROOT / "backup")
need(payer.put("sale-1", b"pay 12.50", "?wait=9s")[0] == 200, "the sale was not paid")
need(wait(lambda: finder.get("sale-1").get("state") == "committed", 10), "the sale was not found")
payer.stop()
c[0].stop()
need(finder.put("backlog")[0] == 202, "the outbox took nothing in the outage")
need("--control" in sys.argv or finder.put("sale-1", b"pay 12.50")[0] == 200, "the repeat did not get 200")
need(canceller.cancel("sale-1")[0] == 202, "the cancellation was not taken")
restore(c, ROOT / "backup")
want_paid_again(c, finder, canceller)
