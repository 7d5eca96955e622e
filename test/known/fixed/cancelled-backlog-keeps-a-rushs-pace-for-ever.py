"""In a rush, a gateway's first outbox is held to a pace, and 3,000 transfers wait in it. Their callers cancel them at the second outbox.
The rush ends. A new transfer at the first should commit within seconds, since the cluster is idle. The script allows 60 s.

--control  the callers cancel nothing, so all 3,000 must be paid first
It takes 1.5 minutes."""
from lab import *

COUNT = 3000
cluster = Cluster(3, lab={"sync": "4ms", "mib_per_s": 0.5}).found()
first, second = Outbox(cluster, name="first"), Outbox(cluster, name="second")
need(first.start() and second.start(), "the outboxes did not start")
(ROOT / "lines").write_text("".join(base64.b64encode(os.urandom(3000)).decode() + "\n" for _ in range(5000)))
names = [f"other-{i}" for i in range(10)]
for name in names:
    cluster.must("gateway", "keygen", name, "--out", ROOT / f"{name}.key")
    cluster.must("gateway", "add", name, "--key", ROOT / f"{name}.key")
floods = [spawn(WEIR, "write", "--new-job", "--wait", "5m", env=cluster.env | {"WEIR_KEY": str(ROOT / f"{name}.key")}, stdin=open(ROOT / "lines"),
                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for name in names]
fair_rate = lambda: cluster.leader().status().get("flow", {}).get("fair_bytes_per_s")
need(wait(fair_rate, 20), "no rush began")
time.sleep(3)

for start in range(0, COUNT, 500):
    transfers = [{"reference": f"sale-{i}", "created": CREATED, "payload": base64.b64encode(os.urandom(2000)).decode()} for i in range(start, start + 500)]
    need(first.call("POST", "/v1/outbox", json.dumps({"transfers": transfers}))[0] in (200, 202), "an outbox did not take a batch")
time.sleep(4)
if "--control" not in sys.argv:
    with ThreadPoolExecutor(8) as pool:
        need(all(pool.map(lambda i: second.call("DELETE", f"/v1/outbox/sale-{i}?wait=0s")[0] in (200, 202, 409), range(COUNT))), "a cancellation failed")
    need(wait(lambda: not second.status()["cancelling"], 60), "the second outbox did not drain")
for flood in floods:
    flood.kill()

began, waited = time.monotonic(), first.status()["waiting"]
paid = wait(lambda: first.put("new", query="?wait=1s")[0] == 200, 60)
want(paid, f"60 s after the rush a new transfer had not committed, and {first.status().get('waiting')} of {waited} cancelled ones still waited before it; "
           f"another write was then told a pace of {cluster.write().get('pace')}")
finish(f"the new transfer committed {time.monotonic() - began:.1f} s after the rush, behind {waited} others")
