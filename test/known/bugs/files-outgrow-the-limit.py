"""During an outage a merchant cancels most of what it puts. The outbox's files must fit in twice --max-size.
--control cancels nothing."""
from lab import *

MIB, LIMIT = 1 << 20, 64
cluster = Cluster(3).found()
for v in cluster:
    v.stop()
box = Outbox(cluster, "--max-size", f"{LIMIT}MiB")
need(box.start(), "the outbox did not start")
for i in range(2000):
    if box.put(f"batch-{i}", os.urandom(200_000))[0] != 202:
        break
    if i % 10 and "--control" not in sys.argv:
        need(box.cancel(f"batch-{i}")[0] == 200, "a transfer could not be cancelled")
for v in cluster:
    v.start()
need(box.drained(60), "the outbox did not drain")
box.stop(signal.SIGTERM)  # a stop and a start each make a checkpoint
need(box.start(), "the outbox did not start again")
time.sleep(3)
status, used = box.status(), sum(f.stat().st_blocks * 512 for f in box.folder.rglob("*")) / MIB
figures = f"its files take {used:.0f} MiB under --max-size {LIMIT}MiB, while it counts {status['bytes'] / MIB:.0f} MiB and has the problems {status['problems']}"
want(used <= 2 * LIMIT, figures)
finish(figures)
