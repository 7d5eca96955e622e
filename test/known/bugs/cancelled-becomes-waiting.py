"""Both copies of the outbox's journal are damaged where a transfer was cancelled. It must stay cancelled, and out of the log.

    (no flag)    the damage is in the middle of the journals
    --last      the cancellation is the last change
    --control   with either: only one copy is damaged
"""
from lab import *

control = "--control" in sys.argv


def pay(box, references):
    for reference in references:
        need(box.put(reference, query="?wait=30s", timeout=35)[0] == 200, f"{reference} did not commit")


cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
box = Outbox(cluster)
need(box.start(), "the outbox did not start")
pay(box, ["first"])
for v in cluster:
    v.stop()
box.stop(signal.SIGTERM)
need(box.start(), "the outbox did not start again")
need(box.put("sale-1")[0] == 202, "the transfer was not accepted")
time.sleep(1)
journal = max((box.folder / "store").glob("*.journal.a"), key=lambda file: file.stat().st_mtime)
begins = journal.stat().st_size
need(box.cancel("sale-1")[1].get("state") == "cancelled", "the transfer was not cancelled")
time.sleep(0.3)
ends = journal.stat().st_size
"--last" in sys.argv or box.put("sale-2")
time.sleep(0.3)
box.stop()
for copy in [journal, journal.with_suffix(".b")][:2 - control]:
    with open(copy, "r+b") as file:
        file.seek(begins)
        file.write(bytes(ends - begins))

for v in cluster:
    v.start()
need(cluster.whole(), "the cluster did not come back")
need(box.start(), "the outbox did not start on the damaged folder")
time.sleep(3)
state, notices = box.get("sale-1").get("state"), [f for f in (box.folder / "store").iterdir() if f.name.isupper()]
print(f"it reads {state}; the notices are {[f.name for f in notices]}; a second DELETE gets", (again := box.cancel("sale-1"))[0], again[1].get("reason"))
for notice in notices:  # the only way to go on
    notice.unlink()
box.drained(15)
times = times_in_log(cluster)["sale-1"]
want(not times, f"a confirmed cancellation became {state}, a second DELETE got {again[0]}, and the transfer is in the log {times} time(s) "
                                         + (f"once {notices[0].name} is deleted" if notices else "with no notice"))
finish("the transfer is not in the log")
