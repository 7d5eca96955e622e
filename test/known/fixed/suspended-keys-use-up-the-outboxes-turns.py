"""An outbox pays one transfer and cancels another, and a restore undoes both. The keys stay suspended for longer than the turns last, as they do
while an operator checks them. Meanwhile a second outbox is asked for the opposite of each, and the first is paused for half a turn around the
confirmation. Its final answers must stand.

With --control the restore confirms the keys."""
from lab import *

TURN, control = 8, "--control" in sys.argv
c = Cluster(3, lab={"outbox_turn": f"{TURN}s"}).found()
c.fill(3)
c.must("backup", ROOT / "backup")
first, second = Outbox(c, "--check-every", "1s", name="first"), Outbox(c, "--check-every", "1s", name="second")
need(first.start() and second.start(), "an outbox did not start")
need(wait(lambda: first.put("paid")[0] == 200, 10) and wait(lambda: first.cancel("cancelled")[0] == 200, 10), "the first outbox gave no final answers")

for v in c:
    v.stop()
    shutil.rmtree(v.data)
    v.data.with_suffix(".journal").unlink(missing_ok=True)
need(second.cancel("paid")[0] == 202 and second.put("cancelled")[0] == 202, "the second outbox did not take the requests")
c.must("restore", ROOT / "backup", "--config", c[0].config, "--confirm-members", "--token-sha256", hashlib.sha256(c.token.encode()).hexdigest(), *["--confirm-keys"] * control)
for v in c:
    v.start()
need(c.whole(), "the restored cluster did not come up")
control or time.sleep(2.5 * TURN)

first.process.send_signal(signal.SIGSTOP)
control or c.must("gateway", "confirm", "--yes")
time.sleep(TURN / 2)
first.process.send_signal(signal.SIGCONT)

states = lambda: [first.get("paid").get("state"), first.get("cancelled").get("state")]
need(wait(lambda: len(records(c)) == 5, 60, 0.5), f"the outboxes did not send again: {states()}")
paid = [r["payload"].decode() for r in records(c)[3:] if not r.get("void")]
want(paid == ["paid"], f"the first outbox was away for half a turn, and the log now pays {paid}")
finish("both final answers stand")
