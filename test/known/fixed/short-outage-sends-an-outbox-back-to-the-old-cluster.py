"""A site is lost, and its log is restored at another. An outbox lists both sites, and moves to the restored epoch. The old site then comes back by itself.
The restore is not given up, so an outage of six seconds at the new site must not make the outbox pay transfers into the old log.

With --control there is no outage. With --old the outbox is of release 0.5.0.
"""
from lab import *

old = Cluster(3, lab={"outbox_turn": "2s"}).found()
old.fill(3)
old.must("backup", ROOT / "backup")
for v in old:
    v.stop()
new = Cluster(3, lab={"outbox_turn": "2s"}, name="b")
new.secret, new.log_id = old.secret, old.log_id
new.env["WEIR_LOG_ID"] = str(old.log_id)
for v in new:
    v.data.mkdir(exist_ok=True)
restore(new, ROOT / "backup", "--new-addresses")
outbox = Outbox(new, *(f"--endpoint={v.url}" for v in [*old, *new]))
need(outbox.start(program=WEIR_0_5_0 if "--old" in sys.argv else WEIR), f"the outbox did not start: {outbox.last_words()}")
sent = []


def pay(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        sent.append(f"pay-{len(sent)}")
        need(outbox.put(sent[-1])[0] in (200, 202), "the outbox did not take a transfer")
        time.sleep(0.02)


paid = lambda cluster: set(sent) & set(times_in_log(cluster))
pay(2)
need(outbox.drained(), "nothing commits in the restored log")
for v in old:
    v.start()
need(old.whole(), "the old site did not come back")
pay(10)
need(not paid(old), "the outbox went back with no outage")
stopped = [] if "--control" in sys.argv else new[:2]
for v in stopped:
    v.stop(signal.SIGTERM)
pay(6)
for v in stopped:
    v.start()
need(new.whole(), "the new site is not whole again")
pay(75)
outbox.drained()
lacking = [name for name in set(sent) - paid(new) if outbox.get(name).get("state") == "committed"]
print(outbox.log.read_text()[-1500:], outbox.status())
want(not paid(old), f"75 s after the outage, {len(paid(old))} of {len(sent)} transfers are in the old log, {len(paid(old) & paid(new))} are in both, "
     f"and the restored log lacks {len(lacking)} that the outbox calls committed")
for v in old:
    v.stop()
pay(15)
print(f"once the old site is stopped, the restored log lacks {len(set(sent) - paid(new)) if outbox.drained() else 'some'}")
finish(f"{len(paid(new))} of {len(sent)} transfers are in the restored log, and none went to the old one")
