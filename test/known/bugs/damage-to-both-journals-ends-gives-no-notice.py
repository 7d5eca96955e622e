"""Both copies of the outbox's journal are damaged in their last change, which accepted a transfer. It must be kept, or a notice given.

With --control only one copy is damaged.
"""
from lab import *

cluster = Cluster(1).found()
box = Outbox(cluster)
need(box.start() and box.put("first", query="?wait=9s")[0] == 200, "the first transfer did not commit")
box.stop(signal.SIGTERM)
cluster[0].stop(signal.SIGTERM)
need(box.start() and box.put("early")[0] == 202, "the outbox took no transfer in the outage")
time.sleep(1)
copies = [journal := max((box.folder / "store").glob("*.journal.a")), journal.with_suffix(".b")]
begins = [copy.stat().st_size for copy in copies]
need(box.put("sale")[0] == 202, "the transfer was not accepted")
box.stop()
for copy, begin in list(zip(copies, begins))["--control" in sys.argv:]:
    need(copy.stat().st_size > begin, f"{copy.name} did not grow")
    copy.write_bytes(copy.read_bytes()[:begin].ljust(copy.stat().st_size, b"\0"))

cluster[0].start()
need(box.start() and wait(lambda: box.status().get("forgot") or box.get("early").get("state") == "committed", 30), "the outbox did not go on")
answer = box.get("sale")
want(answer.get("reason") != "not_found", f"an accepted transfer reads not_found, and the problems are {box.status()['problems']}")
finish(f"the transfer reads {answer.get('state') or answer.get('reason')}")
