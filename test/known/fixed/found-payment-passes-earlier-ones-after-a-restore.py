"""Two outboxes each pay a sale, a charge and its refund, and callers look each sale and each refund up at the other outbox.
A restore undoes them all. No refund may commit before its charge.

With --away only the first outbox's refund is looked up, and that outbox is down for longer than a turn. It must then
report any disorder. With --control nothing is looked up."""
from lab import *

TURN, away, control = 2, "--away" in sys.argv, "--control" in sys.argv
c = Cluster(3, lab={"outbox_turn": f"{TURN}s"}).found()
c.fill(3)
c.must("backup", ROOT / "backup")
boxes = {name: Outbox(c, "--check-every", "1s", name=name) for name in ("first", "second")}
first, second = boxes.values()
need(first.start() and second.start(), "an outbox did not start")
for kind in "sale", "charge", "refund":
    for name, box in boxes.items():
        need(wait(lambda: box.put(f"{name}-{kind}")[0] == 200, 10), f"the {kind} was not paid")
    for name, other in ("first", second), ("second", first):
        if not control and (name == "first" and kind == "refund" if away else kind != "charge"):
            need(wait(lambda: other.get(f"{name}-{kind}").get("state") == "committed", 10), f"the {kind} was not found")

away and first.stop()
restore(c, ROOT / "backup")
if away:
    time.sleep(4 * TURN)
    need(first.start(), "the first outbox did not start again")
need(wait(lambda: len(records(c)) == 9, 60, 0.5), "the payments were not sent again")
order = [r["payload"].decode() for r in records(c)[3:]]
for name, box in boxes.items():
    if order.index(f"{name}-refund") < order.index(f"{name}-charge"):
        want(away and box is first and wait(lambda: "is now out of order" in str(box.status()), 10), f"the log has {order}")
finish("the order is kept, or its outbox was away and reports it")
