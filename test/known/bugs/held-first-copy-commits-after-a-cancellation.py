"""A proxy gives up on a paused validator, sends the write again without saying so, and passes on the refusal that it gets.
The outbox must not cancel that transfer, whose first copy commits when the validator goes on.

With --control the proxy says `Weir-Proxy: resent`.
"""
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
proxy, held = Proxy(cluster[:1]), []
forward = proxy.forward


def resend(method, path, body, headers):
    if not path.startswith("/v1/write"):
        return forward(method, path, body, headers)
    held.append(lambda: forward(method, path, body, headers))  # as the socket of a paused validator holds it
    return forward(method, path, body, headers | ({"Weir-Proxy": "resent"} if "--control" in sys.argv else {}))


box = Outbox(cluster, "--endpoint", proxy.url)
need(box.start() and box.put("first", query="?wait=30s", timeout=35)[0] == 200, "the first transfer did not commit")
for v in cluster[1:]:
    v.stop()
need(wait(lambda: not cluster[0].ready(), 5), "the last validator is still ready")
time.sleep(1)
proxy.forward = resend
box.put("sale")
need(wait(lambda: held, 20), "nothing was sent")
box.cancel("sale")
proxy.forward = forward
for v in cluster[1:]:
    v.start()
need(cluster.whole() and box.drained(), "the cluster did not come back, or the outbox did not drain")
need(b"committed" in held[0]()[2], "the first copy did not commit")
state = box.get("sale")["state"]
want(state != "cancelled", "the transfer reads cancelled, though it is in the log")
finish(f"the transfer reads {state}")
