"""Follows "Closing a month" in docs/runbook.md, for a gateway that reports and is not silent.
The status must cover every transfer that was accepted before the cut-off, or send the operator to that gateway.

    (no flag)       the gateway has a second outbox, which still has the old key after a rotation
    --lost          one outbox, of which one waiting payload is damaged
    --control       with either: the old key is kept, or nothing is damaged
"""
import re
from lab import *

control, two = "--control" in sys.argv, "--lost" not in sys.argv
cluster = Cluster(3).found()
box = holder = Outbox(cluster)
sales = [f"january-{i:03}" for i in range(20)]
if two:
    cluster.must("gateway", "keygen", "shop", "--out", ROOT / "next.key")
    cluster.must("gateway", "rotate", "shop", "--key", ROOT / "next.key", *["--keep-old"] * control)
    holder = Outbox(cluster, name="second")
    need(box.start("--key", ROOT / "next.key") and holder.start(), "the outboxes did not start")
else:
    for v in cluster:
        v.stop(signal.SIGTERM)
    need(box.start(), "the outbox did not start")
for reference in sales:
    need(holder.put(reference, f"pay {reference}".encode())[0] in (200, 202), f"{reference} was not accepted")
if not two:
    box.stop(signal.SIGTERM)
    for file in [] if control else (box.folder / "store").glob("*.journal.a"):
        with open(file, "r+b") as f:
            if (at := f.read().find(b"pay january-007")) >= 0:
                f.seek(at), f.write(b"q")
    for v in cluster:
        v.start()
    need(cluster.whole() and box.start(), "the cluster or the outbox did not come back")
time.sleep(1)  # the cut-off


def trade():
    for i in range(10**6):
        box.put(f"february-{i}")
        time.sleep(0.05)


threading.Thread(target=trade, daemon=True).start()
time.sleep(8)
# Steps 1 and 2: nothing waits, and the gateway is neither silent nor without a recent report.
def all_clear():
    status, own = cluster.must("status"), cluster.must("status", "--gateway", "shop")
    shown = [line for line in status.splitlines() if line.startswith(("Waiting", "Silent", "Held back"))]
    print(*shown, own.strip(), sep="\n", flush=True)
    return not any(re.search(r"\d", line) for line in shown) and "lost" not in status + own
clear = wait(all_clear, 10, 1)
cluster.must("backup", ROOT / "backup")  # step 3
month = {r["payload"].decode().removeprefix("pay ") for r in records(cluster, "--backup", ROOT / "backup")}  # step 4
missing = [r for r in sales if r not in month]
want(not clear or not missing, f"the status showed nothing waiting and nobody silent, but the closed month lacks {len(missing)} of {len(sales)} accepted transfers, "
     f"which their outbox holds as {missing and holder.get(missing[0])['state']}")
finish("the closed month holds every transfer" if not missing else "the status sends the operator to the gateway")
