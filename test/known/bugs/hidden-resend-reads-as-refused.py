"""A proxy loses the answer to a write, sends it again without saying so, and passes on the refusal that the second try gets.

    (no flag)    the outbox must not cancel that transfer, which is in the log
    --renew     nor give it a new ID once the log has forgotten the first
    --write     `weir write` must not report it as refused, and so double it when it is run again
    --control   with any: the proxy says `Weir-Proxy: resent`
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


def pay(box, references):
    for reference in references:
        need(box.put(reference, query="?wait=30s", timeout=35)[0] == 200, f"{reference} did not commit")


cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
proxy, resent = Proxy(cluster), threading.Event()
proxy.cluster = cluster[:1]
forward = proxy.forward


def resend(method, path, body, headers):
    if path.startswith("/v1/write") and not resent.is_set():
        need(b"committed" in forward(method, path, body, headers)[2], "the first try did not commit")
        for v in cluster[1:]:  # the majority goes, so the second try is refused
            v.stop()
        wait(lambda: not cluster[0].ready(), 5)
        time.sleep(1)
        answer = forward(method, path, body, headers | ({"Weir-Proxy": "resent"} if control else {}))
        print("the second try got", answer[0], answer[2].decode().strip())
        resent.set()
        return answer
    return forward(method, path, body, headers)


def mend():
    for v in cluster[1:]:
        v.start()
    need(cluster.whole(), "the cluster did not come back")


if "--write" in sys.argv:
    proxy.forward = resend
    first = cluster.weir("write", "sale-1", "--endpoint", proxy.url, "--wait", "5s")
    need(resent.is_set(), "nothing was sent")
    mend()
    cluster.must("write", "sale-1")
    times = times_in_log(cluster)["sale-1"]
    want(first.returncode != 3 and times == 1, f"weir write exited with {first.returncode} for a write that had committed, and after its repeat the log has it {times} times")
    finish(f"weir write exited with {first.returncode}, and after its repeat the log has the write once")

box = Outbox(cluster, "--endpoint", proxy.url)
need(box.start(), "the outbox did not start")
pay(box, ["first"])
proxy.forward = resend
box.put("sale-1")
need(resent.wait(20), "nothing was sent")
time.sleep(1)
if "--renew" in sys.argv:
    box.stop(signal.SIGTERM)
    mend()
    read = records(cluster)
    need(read[-1]["payload"] == b"sale-1", "the first try is not in the log")
    expire(cluster, read[-1])
    need(box.start() and box.drained(), "the outbox did not drain")
    again = records(cluster, "--from", 3)
    want(not again, f"the transfer committed at position 2 under {read[-1]['id']}, and again under {again and again[0]['id']}")
    finish(f"the transfer committed once, and reads {box.get('sale-1')['state']}")
code, answer = box.cancel("sale-1")
mend()
time.sleep(2)
state, times = box.get("sale-1")["state"], times_in_log(cluster)["sale-1"]
want(state != "cancelled" or not times, f"DELETE answered {code}, and the transfer reads cancelled, though it is in the log")
finish(f"DELETE answered {code} {answer.get('reason')}, and the transfer reads {state}")
