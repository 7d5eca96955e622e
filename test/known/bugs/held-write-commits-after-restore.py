"""A proxy holds a write across a restore, after its gateway was told `too_old` and sent it under a new ID. It must not commit twice.

The gateway uses plain HTTP. With --control its writes name their epoch.
"""
from lab import *

control = "--control" in sys.argv


def expire(cluster, record, *flags):
    """Lets a retention pass, of seconds in place of days, until every validator has trimmed a record and forgotten its ID."""
    cluster.must("retention", "--max-age", "4s", "--yes", *flags)
    forgotten = lambda v: v.call(f"/v1/lookup?gateway=shop&id={record['id']}")[0] == 410
    trimmed = lambda v: v.status().get("first_position", 0) > record["position"]
    need(wait(lambda: all(map(trimmed, cluster)), 40, 0.2), "the retention trimmed nothing")
    wait(lambda: all(map(forgotten, cluster)), 20, 0.2)
    cluster.must("retention", "--max-age", "0")


cluster = Cluster(3).found()
cluster.must("retention", "--remember-ids", "0", "--yes")
need(cluster.whole(), "the cluster did not come up")
cluster.fill(1)
cluster.must("backup", ROOT / "backup")
proxy, release, arrived = Proxy(cluster), threading.Event(), []
proxy.before = lambda path, body: release.wait() and None
proxy.after = lambda path, *answer: arrived.append(answer) or answer
first_id, path = new_id(), "/v1/write" + "?epoch=1" * control
link = http.client.HTTPConnection("127.0.0.1", proxy.server_port, timeout=1)
link.request("POST", path, json.dumps(cluster.sign(first_id, b"sale-1")))
need(receive(link)[0] == 0, "the proxy did not hold the write")  # the gateway times out

cluster.fill(1)  # a later ID
read = records(cluster)
expire(cluster, read[-1], "--only-backed-up=false")
for v in cluster:  # until then, a filter in memory may still show that an ID is new
    v.stop(signal.SIGTERM)
    v.start()
    need(cluster.whole(), "a validator did not come back")
retry = cluster.write(b"sale-1", first_id)
need(retry.get("reason") == "too_old", f"the retry got {retry}")
need(b"sale-1" not in [r["payload"] for r in read], "the write had committed")  # so ids.md lets it take a new ID
second_id = new_id()
need(cluster.write(b"sale-1", second_id)["outcome"] == "committed", "the write did not commit under its new ID")

restore(cluster, ROOT / "backup")
need(cluster.write(b"sale-1", second_id)["outcome"] == "committed", "the lost write did not commit again")  # as the runbook says
release.set()
need(wait(lambda: arrived, 10), "the held write did not arrive")
print("the held write got", arrived[0][0], arrived[0][2].decode().strip())
times = times_in_log(cluster)["sale-1"]
want(times == 1, f"the transfer is in the restored log {times} times: its first ID, which had been answered too_old, committed after the restore")
finish("the transfer is in the log once")
