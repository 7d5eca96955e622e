"""The outbox's clock is 30 minutes behind the validators' and the merchant's. A prune must spare what was accepted from `before` on.

The difference is made by setting the lab validators' clocks ahead. With --control the clocks agree.
"""
from lab import *

control = "--control" in sys.argv


def pay(box, references):
    for reference in references:
        need(box.put(reference, query="?wait=30s", timeout=35)[0] == 200, f"{reference} did not commit")


ahead = 0 if control else 1800
cluster = Cluster(3, lab={"sync": "1ms"}).found()
need(cluster.whole(), "the cluster did not come up")
for v in cluster:
    v.faults(clock_offset_seconds=ahead)
time.sleep(2)
box = Outbox(cluster, "--keep", "2s", "--check-every", "500ms")  # short only so that the check is
need(box.start(), "the outbox did not start")
sales = [f"sale-{i}" for i in range(20)]
pay(box, sales)
time.sleep(6)
before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + ahead - 600))
print("a prune before", before, "gives", box.call("POST", "/v1/prune?before=" + before))
pay(box, sales)
twice = [reference for reference, times in times_in_log(cluster).items() if times > 1]
want(not twice, f"a prune of what is over 10 minutes old forgot references that were seconds old, and {len(twice)} of {len(sales)} were paid twice")
finish("the prune spared them, and no transfer was paid twice")
