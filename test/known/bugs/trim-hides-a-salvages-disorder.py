"""After a salvage, an ordered outbox sends a lost transfer behind later ones, and is killed. It must name the disorder, also after a trim.

Default settings but for --ordered and the retention. With --control there is no retention.
"""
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
proxy = Proxy(cluster)
box = Outbox(cluster, "--ordered", "--endpoint", proxy.url)
need(box.start(), "the outbox did not start")
charge = b"charge " + os.urandom(200)
pay(box, ["first"])
need(box.put("charge", charge, query="?wait=10s")[0] == 200, "the charge did not commit")
pay(box, ["refund", "last"])
box.stop(signal.SIGTERM)
cluster.must("backup", ROOT / "backup")
segment = max((ROOT / "backup").glob("log-segment-*"))
data = bytearray(segment.read_bytes())
need(charge[50:90] in data, "the charge is not in the backup")
data[data.index(charge[50:90])] ^= 1
segment.write_bytes(data)
epoch = restore(cluster, ROOT / "backup", "--salvage")
survivors = records(cluster)

# The charge commits at position 5. The log then trims what the salvage kept, while the outbox is down.
time.sleep(1)
proxy.after = lambda path, *answer: None if path.startswith("/v1/write") else answer
need(box.start(), "the outbox did not start again")
need(wait(lambda: len(records(cluster)) == 5, 20), "the charge was not sent again")
box.stop()
order = [r["payload"][:6].decode() for r in records(cluster) if r["gateway"] == "shop"]
control or expire(cluster, survivors[-1], "--only-backed-up=false")
proxy.after = lambda path, *answer: answer
need(box.start() and box.drained(), "the outbox did not drain")
status = box.status()
print("states:", {r: box.get(r)["state"] for r in ("first", "charge", "refund", "last")}, "problems:", status["problems"])
want(status.get("out_of_order"), f"the log's order is {order}, and the outbox's out_of_order is empty")
finish(f"the outbox names the disorder: from {status.get('out_of_order', {}).get('from')} through {status.get('out_of_order', {}).get('through')}")
