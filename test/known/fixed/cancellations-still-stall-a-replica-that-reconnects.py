"""A gateway has two outboxes. The first is cut off with 16,000 transfers waiting, and their callers cancel them at the second. The first one's link
comes back, and it is not restarted. A new transfer there should commit within a few seconds, since the cluster is idle. The script allows 30 s.

--control  the callers repeat their PUTs at the second, and do not cancel
--restart  the first outbox is restarted as its link comes back"""
from lab import *

COUNT = 16000
cluster = Cluster(3, lab=SLOW).found()
cut, link = threading.Event(), Proxy(cluster)
requests = []
link.before = lambda path, body: (502, {}, b"bad gateway") if cut.is_set() else requests.append(body.count(b'"signature"')) if "/v1/write" in path else None
first, second = Outbox(cluster, name="first"), Outbox(cluster, name="second")
need(first.start("--endpoint", link.url) and second.start(), "the outboxes did not start")
need(first.put("before", query="?wait=9s")[0] == 200, "the first outbox paid nothing")


def put_all(outbox):
    for start in range(0, COUNT, 4000):
        transfers = [{"reference": f"sale-{i}", "created": CREATED, "payload": "cGF5"} for i in range(start, start + 4000)]
        need(outbox.call("POST", "/v1/outbox", json.dumps({"transfers": transfers}))[0] in (200, 202), "an outbox did not take a batch")


cut.set()
need(first.put("sale-0", b"pay", "?wait=3s")[0] == 202, "the link was not cut")
put_all(first)
if "--control" in sys.argv:
    put_all(second)
else:
    with ThreadPoolExecutor(16) as pool:
        need(all(pool.map(lambda i: second.call("DELETE", f"/v1/outbox/sale-{i}?wait=0s")[0] in (200, 202), range(COUNT))), "a cancellation failed")
need(wait(lambda: (s := second.status())["cancelled"] + s["committed"] == COUNT, 60), "the second outbox did not drain")

if "--restart" in sys.argv:
    first.stop(signal.SIGTERM)
requests.clear()
cut.clear()
need(first.alive() or first.start("--endpoint", link.url), f"the outbox did not start again: {first.last_words()}")
began = time.monotonic()
want(wait(lambda: first.put("new", query="?wait=1s")[0] == 200, 30),
     f"after 30 s on an idle cluster a new transfer had not committed, and {first.status().get('waiting')} of {COUNT} cancelled ones still waited before it; "
     f"the outbox had sent {len(requests)} requests, of at most {max(requests, default=0)} writes")
finish(f"the new transfer committed after {time.monotonic() - began:.1f} s and {len(requests)} requests")
