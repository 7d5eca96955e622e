"""The cluster has no majority, so its last validator refuses every write, and its answers take 200 ms to come back.
A merchant cancels one transfer. Those that were only ever refused must still be cancellable.
--control leaves out that first DELETE."""
from lab import *

cluster = Cluster(3).found()
line, asked, answered, outcomes = Proxy(cluster[:1]), threading.Event(), threading.Event(), collections.Counter()


def far_away(path, status, headers, body):  # it alters nothing
    if path.startswith("/v1/writes"):
        answer = json.loads(body)
        outcomes.update(result["outcome"] for result in answer.get("results", [answer]))
        asked.set()
        time.sleep(0.2)
        threading.Timer(0.03, answered.set).start()
    return status, headers, body


def at_next(event):
    event.clear()
    need(event.wait(30), "the outbox has stopped trying")


line.after = far_away
box = Outbox(cluster, "--endpoint", line.url, "--ordered")
need(box.start(), "the outbox did not start")
need(box.put("first", query="?wait=30s", timeout=35)[0] == 200, "the first transfer did not commit")
for v in cluster[1:]:
    v.stop()
need(wait(lambda: cluster[0].write()["outcome"] == "refused", 30, 0.5), "the last validator does not refuse")
time.sleep(3)
outcomes.clear()
sales = [f"sale-{i}" for i in range(100)]
for reference in sales:
    need(box.put(reference)[0] == 202, f"{reference} was not accepted")
time.sleep(2)
if "--control" not in sys.argv:
    at_next(asked)
    need(box.cancel(sales[1])[0] in (200, 409), "the first DELETE got a strange answer")
    time.sleep(3)
at_next(answered)  # with no request under way, stop the outbox and the last validator, so that no later DELETE meets one
box.stop(signal.SIGTERM)
line.shutdown(), line.server_close(), cluster[0].stop()
need(box.start(), "the outbox did not start again")
stuck = [r for r in sales if box.cancel(r)[1].get("reason") == "already_sent"]
need(set(outcomes) == {"refused"}, f"the validator did not only refuse: {dict(outcomes)}")
want(not stuck, f"the validator refused all {outcomes['refused']} attempts, yet after a DELETE of {sales[1]}, DELETE answers already_sent for {len(stuck)} of {len(sales)} transfers: {stuck[:3]}")
finish(f"all {len(sales)} refused transfers could be cancelled")
