"""A site whose epoch is dated an hour ahead is lost, and an earlier backup is restored at another. An outbox lists both sites, and pays into the new one.
The old site then comes back by itself, and the outbox takes its epoch for the later one.

`weir vouch --after` stands in for the fast clock. With --control it names a date that has passed."""
from lab import *

old = Cluster(3, lab={"outbox_turn": "2s"}).found()
need(old.whole(60), "the cluster did not become whole")
old.fill(3)
old.must("backup", ROOT / "backup")
date = time.time_ns() // 1000 + (-1 if "--control" in sys.argv else 1) * 3600_000_000
old.must("vouch", "--config", old[0].config, "--after", date, "--confirm-members", "--confirm-keys", "--yes",
         "--token-sha256", hashlib.sha256(old.token.encode()).hexdigest())
need(old.whole(60), "the old site began no epoch")
for v in old:
    v.stop(signal.SIGTERM)
new = Cluster(3, name="b", lab={"outbox_turn": "2s"})
new.secret, new.log_id, new.env["WEIR_LOG_ID"] = old.secret, old.log_id, str(old.log_id)
for v in new:
    v.data.mkdir(exist_ok=True)
restore(new, ROOT / "backup", "--new-addresses")
outbox = Outbox(new, *(f"--endpoint={v.url}" for v in [*old, *new]))
need(outbox.start() and outbox.put("before", query="?wait=60s", timeout=70)[0] == 200, "nothing commits in the restored log")
for v in old:
    v.start()
need(old.whole(60), "the old site did not come back")
for v in new:
    v.stop(signal.SIGTERM)
need(outbox.put("during")[0] in (200, 202), "the outbox did not take a transfer")
paid = wait(lambda: {"before", "during"} & set(times_in_log(old)), 20, 0.5)
want(not paid, f"the outbox has gone from epoch {new.epoch} back to {outbox.status()['epoch']}, and the old log has {paid}")
finish("the outbox waited for the restored site")
