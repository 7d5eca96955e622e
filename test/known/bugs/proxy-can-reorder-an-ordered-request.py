"""A proxy turns round the writes of an ordered request, and then the results. No signature covers the order, yet the writes must
not commit out of it. With --control the proxy changes nothing."""
from lab import *

cluster = Cluster(1).found()
proxy = Proxy(cluster)


def turned(body, member):
    message = json.loads(body)
    message.get(member, []).reverse()
    return json.dumps(message).encode()


def turn_round(path, body):
    if path.startswith("/v1/writes"):
        code, headers, answer = proxy.forward("POST", path, turned(body, "writes"), {})
        return code, headers, turned(answer, "results")


if "--control" not in sys.argv:
    proxy.before = turn_round
cluster.fill(1)
link = http.client.HTTPConnection("127.0.0.1", proxy.server_port, timeout=20)
link.request("POST", "/v1/writes", json.dumps({"order": {}, "writes": [cluster.sign(new_id(), payload) for payload in (b"charge", b"refund")]}))
outcomes = [result["outcome"] for result in receive(link)[1].get("results", [])]
log = [record["payload"].decode() for record in records(cluster)[1:]]
figure = f"an ordered charge and refund got {outcomes}, and the log holds {log}"
want(log[:1] != ["refund"], figure)
finish(figure)
