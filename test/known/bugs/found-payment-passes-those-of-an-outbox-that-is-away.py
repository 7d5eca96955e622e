"""An outbox pays a charge and its refund, and a caller looks the refund up at another. A restore undoes both, while the first outbox
is down for longer than a turn. The refund must not commit before its charge. It does, and the first outbox reports that when it is back.

With --control nothing is looked up."""
from lab import *

TURN = 2
c = Cluster(3, lab={"outbox_turn": f"{TURN}s"}).found()
c.fill(3)
c.must("backup", ROOT / "backup")
owner, other = (Outbox(c, "--check-every", "1s", name=name) for name in ("owner", "other"))
need(owner.start() and other.start(), "an outbox did not start")
for kind in "charge", "refund":
    need(wait(lambda: owner.put(kind)[0] == 200, 10), f"the {kind} was not paid")
if "--control" not in sys.argv:
    need(wait(lambda: other.get("refund").get("state") == "committed", 10), "the refund was not found")

owner.stop()
restore(c, ROOT / "backup")
time.sleep(4 * TURN)
need(owner.start(), "the outbox did not start again")
need(wait(lambda: len(records(c)) == 5, 60, 0.5), "the payments were not sent again")
order = [r["payload"].decode() for r in records(c)[3:]]
kept = order == ["charge", "refund"]
need(kept or wait(lambda: "is now out of order" in str(owner.status()), 10), "the disorder was not reported")
want(kept, f"the log has {order}")
finish("the order is kept")
