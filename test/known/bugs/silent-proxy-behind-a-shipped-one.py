"""A proxy that hides resends stands BEHIND the shipped nginx, and passes on even its Connection header. The first copy commits, and the
repeat is refused. The outbox must not cancel the transfer.

With --control the same proxy stands in front. With --haproxy that takes nginx's place, and sees the other. With --conforming it drops that header, as HTTP demands."""
from lab import *
import types

cluster = Cluster(3, lab={}).found()
need(cluster.whole(), "the cluster did not come up")
shipped, control, resent = haproxy if "--haproxy" in sys.argv else nginx, "--control" in sys.argv, threading.Event()
at = lambda port, name="": types.SimpleNamespace(name=name, host="127.0.0.1", port=port)
leader = cluster.leader()
follower, third = [v for v in cluster if v is not leader]
proxy = Proxy([follower])
if control:
    proxy.cluster, url = [at(int(shipped([at(follower.port, v.name) for v in cluster]).rsplit(":")[-1]))], proxy.url
else:
    url = shipped([at(proxy.server_port, v.name) for v in cluster])
plain = proxy.forward


def forward(method, path, body, headers):
    return plain(method, path, body, {k: v for k, v in headers.items() if k.lower() != "connection" or "--conforming" not in sys.argv})


box = Outbox(cluster, "--endpoint", url)
need(box.start() and box.put("first", query="?wait=20s", timeout=25)[0] == 200, "the first transfer did not commit")


def resend(method, path, body, headers):
    """The first copy's connection fails after it has committed; the second goes to a validator that has no leader."""
    if path.startswith("/v1/write") and not resent.is_set():
        need(b"committed" in forward(method, path, body, headers)[2], "the first copy did not commit")
        resent.set()
    if resent.is_set() and path.startswith("/v1/write"):
        proxy.cluster = cut_off
    return forward(method, path, body, headers)


# The third validator is cut off from its peers.
third.faults(mute=[leader.name, follower.name])
leader.faults(mute=[third.name]), follower.faults(mute=[third.name])
wait(lambda: not third.ready(), 10)
time.sleep(2)
need(third.write()["outcome"] == "refused", "the third validator takes writes")
cut_off = [at(int(shipped([at(third.port, v.name) for v in cluster]).rsplit(":")[-1]))] if control else [third]
proxy.forward = resend
box.put("sale")
need(resent.wait(10), "nothing was sent")
time.sleep(1)
code, answer = box.cancel("sale")
count = sum(r["payload"] == b"sale" for r in records(cluster, "--endpoint", leader.url))
want(code != 200 or count == 0, f"DELETE answered {code} {answer.get('state')}, and the transfer is in the log")
finish(f"DELETE answered {code} {answer.get('reason')}, and the log holds it {count} times")
