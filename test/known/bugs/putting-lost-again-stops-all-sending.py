"""An older backup is restored, so many transfers are lost, and the status says to put them again. The merchant does so,
one a second. The outbox must go on sending. --control puts none again until the outbox has stored the new epoch."""
from lab import *

COUNT, SECONDS = 30_000, 60
cluster = Cluster(3).found()
box = Outbox(cluster, "--keep", "1s", "--check-every", "500ms")  # short only so that the check is
need(box.start(), "the outbox does not start")
cluster.must("backup", ROOT / "older")
with ThreadPoolExecutor(16) as pool:
    need(all(pool.map(lambda i: box.put(f"sale-{i}", b"pay %d" % i)[0] in (200, 202), range(COUNT))), "a transfer was not accepted")
need(box.drained(30), "the outbox did not drain")
cluster.must("backup", ROOT / "newer", "--rely")
bare = sum(128 + 2 * len(f"sale-{i}") for i in range(COUNT))
need(wait(lambda: box.status()["bytes"] == bare, 30), "the payloads did not expire")
epoch = restore(cluster, ROOT / "older")
need(wait(lambda: "put them again" in str(box.status()["problems"]), 30), "no transfer became lost")
need(box.put("new-sale", b"pay new")[0] in (200, 202), "a new transfer was not accepted")
began, again = time.monotonic(), 0
if "--control" in sys.argv:
    wait(lambda: box.status()["epoch"] == epoch, SECONDS)
while time.monotonic() - began < SECONDS and not (again and box.call("GET", "/v1/outbox/new-sale")[1]["state"] == "committed"):
    for transfer in box.call("GET", "/v1/outbox?state=lost")[1]["transfers"][:1]:
        box.put(transfer["reference"], b"pay " + transfer["reference"][5:].encode())
        again += 1
    time.sleep(1)
status = box.status()
want(records(cluster), f"with a healthy cluster, the outbox sent nothing in {SECONDS} s while {again} lost transfers were put again; "
     f"{status['waiting']} wait, and it is still in epoch {status['epoch']}")
finish(f"the outbox was sending again after {time.monotonic() - began:.0f} s")
