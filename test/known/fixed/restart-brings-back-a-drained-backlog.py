"""A gateway with no outbox reports 500 writes waiting. One validator is stopped. The gateway finishes, and reports that nothing waits.
Long after the next save, the other two are stopped in good order, and all three are started. The status must not say that writes wait.

With --control the first validator is stopped only with the others."""
from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not become whole")


def report(waiting):
    link = http.client.HTTPConnection(cluster[0].host, cluster[0].port, timeout=7)
    link.request("POST", "/v1/write", json.dumps(cluster.sign(new_id(), b"x")), {"Weir-Outbox": f"waiting={waiting}, oldest_ms={waiting}, time_us={time.time_ns() // 1000}"})
    return receive(link)[0] == 200


def waiting():
    return json.loads(cluster.must("status", "--gateway", "shop", "--json")).get("waiting", 0)


need(wait(lambda: report(500), 15) and wait(lambda: waiting() == 500, 10), "the first report did not count")
time.sleep(7)
if "--control" not in sys.argv:
    cluster[2].stop(signal.SIGTERM)
need(wait(lambda: report(0), 15) and wait(lambda: waiting() == 0, 10), "the second report did not count")
time.sleep(12)
for v in cluster:
    v.alive() and v.stop(signal.SIGTERM)
for v in cluster:
    v.start()
need(cluster.whole(), "the cluster did not return")
time.sleep(7)
want(waiting() == 0, f"nothing waits, and the status says: {cluster.must('status', '--gateway', 'shop')}")
finish("the status says that nothing waits")
