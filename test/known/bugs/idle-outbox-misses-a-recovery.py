"""A validator of the old epoch runs on after a restore, and an idle outbox can still reach it. The outbox must send again what the restore undid.

With --control that validator is stopped.
"""
import ctypes

from lab import *

cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
v1, v2, v3 = cluster
cluster.fill(1)
cluster.must("backup", ROOT / "older")
doors = [Proxy([v]) for v in (v3, v1)]
doors[1].before = lambda path, body: (502, {}, b"")  # so that the outbox comes to use v3
box = Outbox(cluster, "--check-every", "500ms", *(word for door in doors for word in ("--endpoint", door.url)))
need(box.start() and box.put("sale", query="?wait=9s")[0] == 200, "the transfer did not commit")
time.sleep(3)  # until it has dated that commit, and has nothing more to look up

for v in cluster:
    v.stop(signal.SIGTERM)
cluster.pop()
for v in cluster:
    shutil.rmtree(v.data)
    v.data.with_suffix(".journal").unlink(missing_ok=True)
cluster.must("restore", ROOT / "older", "--config", v1.config)
for v in cluster:
    v.start()
cluster.leader(seconds=30)
if "--control" not in sys.argv:  # on a network of its own, with a way in for clients alone
    v3.start("unshare", "-n", "sh", "-c", 'ip link set lo up; exec "$@"', "sh")
    need(wait(lambda: os.readlink(f"/proc/{v3.process.pid}/exe") == str(WEIR), 10), "v3 did not start")
    forward = doors[0].forward

    def forward_apart(*request):
        with open(f"/proc/{v3.process.pid}/ns/net") as network:
            need(ctypes.CDLL(None).setns(network.fileno(), 0) == 0, "the proxy cannot reach v3")
        return forward(*request)

    doors[0].forward = forward_apart
    door = Validator(cluster, "door", doors[0].server_port)
    need(wait(lambda: door.call("/v1/info")[1].get("epoch") == 1, 15), "v3 does not answer")
    time.sleep(3)
doors[1].before = lambda path, body: None
wait(lambda: times_in_log(cluster)["sale"], 20, 1)
shown = box.get("sale")
want(times_in_log(cluster)["sale"], f"after 20 s the restored log lacks the transfer, which reads {shown['state']} in epoch {shown.get('epoch')}; the problems are {box.status()['problems']}")
finish("the transfer was sent again")
