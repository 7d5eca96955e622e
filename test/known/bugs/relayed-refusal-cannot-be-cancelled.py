"""A proxy never resends, but does not say so. The cluster loses its majority just as a transfer leaves, so its only attempt
is refused. DELETE must cancel it.

With --control the proxy says `Weir-Proxy: once`.
"""
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
proxy, answers = Proxy(cluster[:1]), []
plain = proxy.forward


def forward(method, path, body, headers):
    return plain(method, path, body, headers | ({"Weir-Proxy": "once"} if "--control" in sys.argv else {}))


def lose_majority(method, path, body, headers):
    if not path.startswith("/v1/write"):
        return forward(method, path, body, headers)
    if not answers:
        for v in cluster[1:]:
            v.stop()
        wait(lambda: not cluster[0].ready(), 5)
        time.sleep(1)
    answer = forward(method, path, body, headers)
    answers.append(answer[2])
    return answer


proxy.forward = forward
box = Outbox(cluster, "--endpoint", proxy.url, "--timeout", "1m")
need(box.start() and box.put("first", query="?wait=30s", timeout=35)[0] == 200, "the first transfer did not commit")
proxy.forward = lose_majority
box.put("sale")
need(wait(lambda: answers, 60), "nothing was sent")
code, answer = box.cancel("sale")
need(all(b"refused" in text for text in answers), f"the validator did not only refuse: {answers}")
want(code == 200, f"every attempt was refused, and DELETE answered {code} {answer.get('reason')}")
finish("the transfer was cancelled")
