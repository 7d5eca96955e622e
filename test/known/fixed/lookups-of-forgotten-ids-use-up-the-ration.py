"""Gateways look up their own writes whose IDs the log has forgotten, on an idle cluster whose validators are 10 ms apart. Each gets an answer only
every second or two, and eight of them get most of another gateway's lookups of a live write refused.

With --control the log remembers the trimmed IDs."""
from lab import *

c = Cluster(3, lab={"sync": "2ms", "delay": "10ms"}).found()
need(c.whole(), "the cluster did not become whole")
c.must("retention", "--remember-ids", "forever" if "--control" in sys.argv else "2s", "--yes")  # 2s stands for the default of seven days
tills = [f"till{i}" for i in range(8)]


def signed(kind, gateway, id, payload=b""):
    signature = c.secret.sign(kind + c.log_id.bytes + bytes([len(gateway)]) + gateway.encode() + id.bytes + payload)
    return {"gateway": gateway, "id": str(id), "signature": base64.b64encode(signature).decode()}


def a_minute_ago():
    return uuid.UUID(int=new_id().int - (60_000 << 80))


old = {till: sorted(a_minute_ago() for _ in range(100)) for till in tills}
for till, ids in old.items():
    c.must("gateway", "add", till, base64.b64encode(public_bytes(c.secret)).decode(), "--yes")
    writes = {"writes": [signed(b"weir-write-v1\0", till, id, b"x") | {"payload": "eA=="} for id in ids]}
    need(wait(lambda: [r["outcome"] for r in c.leader().call("/v1/writes", writes)[1].get("results", [])] == ["committed"] * len(ids), 20), "a batch failed")
c.must("trim", "--through", 800, "--yes")
kind = "sealed" if "--control" in sys.argv else "tombstone"
need(wait(lambda: all(list(v.data.glob(f"ids-{kind}-*")) for v in c), 40), "the trimmed IDs were not dealt with")
live = c.write(b"live")
need(live["outcome"] == "committed", "a plain write failed")
follower = next(v for v in c if v is not c.leader())
end, answered, others = time.monotonic() + 20, collections.Counter(), collections.Counter()


def look_up(gateway, id):
    code, answer = follower.call("/v1/lookup/own", signed(b"weir-lookup-v1\0", gateway, id))
    return "found" if code == 200 else answer.get("reason"), answer.get("retry_after_ms", 100) / 1000


def reconcile(till):
    """One lookup at a time, at most ten a second, and obeying the hints."""
    while answered[till] < len(old[till]) and time.monotonic() < end:
        reason, hint = look_up(till, old[till][answered[till]])
        answered[till] += reason in ("found", "too_old")
        time.sleep(hint)


for till in tills:
    threading.Thread(target=reconcile, args=[till], daemon=True).start()
while time.monotonic() < end:
    others[look_up("shop", live["id"])[0]] += 1
    time.sleep(0.1)
figures = f"in 20 s the eight gateways got {answered.total()} answers of 800, and another's lookups of a live write got {dict(others)}"
want(answered.total() > 200 and others["lookups_busy"] < others.total() / 4, figures)
finish(figures)
