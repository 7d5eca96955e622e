"""examples/gateway, for a gateway with a deadline. A till repeats a sale that has expired. The example answers 503, which it uses for "send it again",
so the till never hears the final no. tillHandler lists the outbox's final refusals, and lacks api.Expired.

With --control the sale has been cancelled instead."""
from lab import *

tool("go", "build", "-o", ROOT / "gateway", "./examples/gateway")
cluster = Cluster(1).found()
created = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 60))
if "--control" in sys.argv:
    found = Outbox(cluster, name="other")
    sys.modules["outbox"].CREATED = created
    need(found.start() and wait(lambda: found.cancel("sale-1")[0] == 200, 30), "the sale was not cancelled")
else:
    cluster.must("gateway", "deadline", "shop", "10s")
box = Outbox(cluster)
spawn(ROOT / "gateway", "-endpoints", cluster[0].url, "-log-id", cluster.log_id, "-key", cluster.key, "-outbox", box.folder, "-listen", f"127.0.0.1:{box.port}")


def sell():
    try:
        link = http.client.HTTPConnection("127.0.0.1", box.port, timeout=10)
        link.request("PUT", "/transfers/sale-1", json.dumps({"from": "ann", "to": "shop", "cents": 1250, "created": created}),
                     {"Authorization": "Bearer " + (box.folder / "token").read_text().strip()})
        answer = link.getresponse()
        return answer.status != 202 and (answer.status, answer.read().decode())
    except OSError:
        return None


need(answer := wait(sell, 60), "the sale did not end")
want(answer[0] < 500, f"the till is told to repeat a sale that has ended for good: {answer}")
finish(f"the till got {answer}")
