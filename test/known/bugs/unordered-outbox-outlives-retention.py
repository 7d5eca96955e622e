"""An outbox with --ordered=false is killed while one validator hangs, and stays down for longer than the log's retention.
Every accepted transfer must reach the log. With --control there is no retention."""
from lab import *

control = "--control" in sys.argv


def expire(cluster, record, *flags):
    """Lets a retention pass, of seconds in place of days, until every validator has trimmed a record and forgotten its ID."""
    cluster.must("retention", "--max-age", "4s", "--yes", *flags)
    forgotten = lambda v: v.call(f"/v1/lookup?gateway=shop&id={record['id']}")[0] == 410
    trimmed = lambda v: v.status().get("first_position", 0) > record["position"]
    need(wait(lambda: all(map(trimmed, cluster)), 40, 0.2), "the retention trimmed nothing")
    wait(lambda: all(map(forgotten, cluster)), 20, 0.2)
    cluster.must("retention", "--max-age", "0")


def pay(box, references):
    for reference in references:
        need(box.put(reference, query="?wait=30s", timeout=35)[0] == 200, f"{reference} did not commit")


cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
box = Outbox(cluster, "--ordered=false")
need(box.start(), "the outbox did not start")
pay(box, ["first"])

for v in cluster:  # an outage, so that a backlog gathers
    v.stop()
sales = [f"sale-{i}" for i in range(3000)]
for reference in sales:
    need(box.put(reference)[0] == 202, f"{reference} was not accepted")
box.stop(signal.SIGTERM)
for v in cluster:
    v.start()
need(cluster.whole(), "the cluster did not come back")
leader = cluster.leader()
hung = next(v for v in cluster if v is not leader)
read = lambda: [base64.b64decode(r["payload"]).decode() for r in leader.call("/v1/records?limit=10000")[1].get("records") or []]


def overtaken():
    numbers = {int(text[5:]) for text in read()[1:]}
    return numbers and max(numbers) + 1 - len(numbers)


hung.process.send_signal(signal.SIGSTOP)
need(box.start(), "the outbox did not start again")
wait(lambda: overtaken() and not time.sleep(1) and overtaken(), 30)  # a race: without it the bug is not shown
box.stop()
hung.stop()
hung.start()
need(cluster.whole(), "the validator did not come back")
before = read()
print(f"at the kill, {len(before)} transfers had committed, and {overtaken()} earlier ones had not")
control or expire(cluster, records(cluster)[-1])
for v in cluster:  # until then, a filter in memory may still show that an ID is new
    v.stop(signal.SIGTERM)
    v.start()
    need(cluster.whole(), "a validator did not come back")

need(box.start() and box.drained(60), "the outbox did not drain")
log = collections.Counter(before) + collections.Counter(r["payload"].decode() for r in records(cluster, "--from", len(before) + 1))
states = collections.Counter((box.get(reference)["state"], log[reference]) for reference in sales)
print("(state, times in the log):", dict(states))
missing = [reference for reference in sales if not log[reference]]
want(max(log.values()) == 1, "a transfer is in the log twice")
want(not missing, f"{len(missing)} of {len(sales)} accepted transfers never reached the log; {states['too_old', 0]} of them read too_old, and are never sent again")
finish(f"all {len(sales)} transfers are in the log once")
