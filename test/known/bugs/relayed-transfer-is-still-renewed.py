"""A proxy resends a request without saying so. The first copy commits, and the repeat is refused. The outbox is then suspended
until the log has been trimmed. It must not send "sale" again under a new ID.

By default it is the gateway's only writer, the request has two transfers, and the merchant tries to cancel the second in the outage.
With --after-renewal there is no DELETE, and the outbox's last commit was of a renewed transfer.
With --undone there is no DELETE, the request is the resend after a restore, and another writer commits later.
With --control the proxy says `Weir-Proxy: resent`. With --plain none of the three is done.
"""
from lab import *

mode = next((flag for flag in sys.argv[1:] if flag != "--control"), "--delete")
cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
proxy, resent = Proxy(cluster[:1]), threading.Event()
forward = proxy.forward
shut = lambda *_: (502, {}, b"bad gateway")


def trim(position, id):
    cluster.must("backup", ROOT / "backup", "--rely")
    cluster.must("trim", "--through", position, "--yes")
    need(wait(lambda: all(v.call(f"/v1/lookup?gateway=shop&id={id}")[1].get("reason") == "too_old" for v in cluster), 40, 0.2), "the log did not forget the ID")


def resend(method, path, body, headers):
    if not path.startswith("/v1/write") or resent.is_set():
        return forward(method, path, body, headers)
    first = forward(method, path, body, headers)  # this answer is lost
    if b"committed" not in first[2]:
        return first
    for v in cluster[1:]:
        v.stop()
    wait(lambda: not cluster[0].ready(), 5)
    time.sleep(1)
    answer = forward(method, path, body, headers | ({"Weir-Proxy": "resent"} if "--control" in sys.argv else {}))
    resent.set()
    return answer


box = Outbox(cluster, "--endpoint", proxy.url, "--check-every", "1s")
need(box.start() and box.put("first", query="?wait=30s", timeout=35)[0] == 200, "the first transfer did not commit")
if mode == "--undone":
    cluster.must("backup", ROOT / "older")
    need(box.put("sale", query="?wait=9s")[0] == 200, "the sale did not commit")
    proxy.forward = shut
    restore(cluster, ROOT / "older")
    proxy.forward = resend
else:
    box.stop(signal.SIGTERM)
    proxy.forward = shut
    need(box.start(), "the outbox did not start")
    if mode == "--after-renewal":
        box.put("old")
        time.sleep(0.1)
        other = cluster.write()
        trim(other["position"], other["id"])
        need(wait(lambda: all(v.write(id=other["id"]).get("reason") == "too_old" for v in cluster), 30, 0.2), "the log did not forget the ID")
        proxy.forward = forward
        need(box.drained(40) and box.get("old")["id"][14] == "4", f"the old transfer was not renewed: {box.get('old')} after {other}")
        proxy.forward = resend
        box.put("sale")
    else:
        box.put("sale"), box.put("second")
        proxy.forward = resend
need(resent.wait(40), "nothing was sent")
time.sleep(0.3)
if mode == "--delete":
    box.cancel("second")
    time.sleep(1)
box.process.send_signal(signal.SIGSTOP)
time.sleep(1)
for v in cluster[1:]:
    v.start()
need(cluster.whole(), "the cluster did not come back")
if mode == "--undone":
    need(cluster.write()["outcome"] == "committed", "the other writer's write did not commit")
before = records(cluster)
first, = [r for r in before if r["payload"] == b"sale"]
trim(before[-1]["position"], first["id"])
box.process.send_signal(signal.SIGCONT)
need(box.drained(40), f"the outbox did not drain: {box.status()}")
again = [r for r in records(cluster, "--from", before[-1]["position"] + 1, "--epoch", box.status()["epoch"]) if r["payload"] == b"sale"]
want(not again, f"the transfer committed as {first['id']} and again as {again and again[0]['id']}; the problems are {box.status().get('problems')}")
finish(f"the transfer has committed once, and reads {box.get('sale')['state']}")
