"""In an outage a merchant cancels a few hundred 40-byte transfers, and goes on selling. An outbox that holds 4% of its limit must take transfers.

    --control   it cancels the newest transfers, which the sender has not taken yet
"""
from lab import *

cluster = Cluster(1).found()
box = Outbox(cluster, "--max-size", "40MiB")
need(box.start() and box.put("first", query="?wait=30s", timeout=35)[0] == 200, "the first transfer did not commit")
cluster[0].stop(signal.SIGTERM)
box.put_all("sale", 9000, 40)
files = lambda: int(subprocess.run(["du", "-sb", box.folder], capture_output=True).stdout.split()[0]) >> 20
cancelled = 0
for i in range(400):
    cancelled += box.cancel(f"sale-{8999 - i if '--control' in sys.argv else i}")[0] == 200
    time.sleep(0.02)
    if (answer := box.put(f"next-{i}"))[0] != 202:
        break
figures = f"after {cancelled} cancellations of 40 bytes it counts {box.status()['bytes'] >> 10} KiB of 40 MiB, and its files take {files()} MiB"
want(answer[1].get("reason") != "outbox_full", "the outbox is full: " + figures)
want(files() <= 80, figures)
need(misses or answer[0] == 202, f"a PUT got {answer[0]}")
finish(figures)
