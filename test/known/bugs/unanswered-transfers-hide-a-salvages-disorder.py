"""A charge and its refund commit, and the outbox is killed before it hears so. A salvage loses the charge, and the log trims the refund.
The charge then commits behind its refund. The outbox must name the disorder.

    --control   the outbox hears of the commits before it is killed
    --no-trim   nothing is trimmed
"""
from lab import *

cluster = Cluster(1).found()
proxy = Proxy(cluster)
box = Outbox(cluster, "--endpoint", proxy.url)
other = ROOT / "other.key"
cluster.must("gateway", "keygen", "other", "--out", other)
cluster.must("gateway", "add", "other", "--key", other)
cluster.must("write", "--key", other, input="another merchant's\n")
charge = b"charge " + os.urandom(200)
need(box.start() and wait(lambda: box.get("unknown").get("reason") == "not_found", 20), "the outbox did not reach the log")
proxy.before = lambda path, body: (502, {}, b"")  # an outage, so that a backlog builds up
box.stop(signal.SIGTERM)
need(box.start(), "the outbox did not start")
need(box.put("charge", charge)[0] == 202, "the charge was not accepted")
for i in range(600):  # more than one request holds
    need(box.put(f"refund-{i}", b"refund " + os.urandom(2000))[0] == 202, "a refund was not accepted")
if "--control" not in sys.argv:
    proxy.after = lambda path, *answer: time.sleep(60) if path.startswith("/v1/writes") else answer
proxy.before = lambda path, body: None
need(wait(lambda: len(records(cluster)) > 80, 30), "too little committed")
"--control" not in sys.argv or need(box.drained(), "the outbox did not drain")
time.sleep(1)
box.stop()
proxy.after = lambda path, *answer: answer
cluster.must("backup", ROOT / "backup")
segment = max((ROOT / "backup").glob("log-segment-*"))
data = bytearray(segment.read_bytes())
need(charge[50:90] in data, "the charge is not in the backup")
data[data.index(charge[50:90])] ^= 1
segment.write_bytes(data)
epoch = restore(cluster, ROOT / "backup", "--salvage")
kept = [r for r in records(cluster) if r["gateway"] == "shop"]
need(kept and all(r["payload"] != charge for r in kept), "the salvage did not lose the charge and keep a refund")
if "--no-trim" not in sys.argv:
    cluster.must("backup", ROOT / "newer", "--rely")
    cluster.must("trim", "--through", kept[-1]["position"], "--yes")
    need(wait(lambda: cluster[0].call(f"/v1/lookup?gateway=shop&id={kept[-1]['id']}")[1].get("reason") == "too_old", 60, 0.2), "the log did not forget the ID")
need(box.start() and wait(lambda: box.status().get("epoch") == epoch, 30) and box.drained(60), "the outbox did not drain")
status, now = box.status(), box.get("charge")
want(status.get("out_of_order") or now["state"] != "committed",
     f"the charge committed at {now.get('position')}, behind a refund at {kept[0]['position']}, and out_of_order is empty")
finish(f"the charge is {now['state']}, and the outbox names {status.get('out_of_order')}")
