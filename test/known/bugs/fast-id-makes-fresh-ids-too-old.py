"""An ID dated over 10 s after its commit "is kept until the log's time has passed its date. So a fast clock does not
raise its gateway's limit" (ids: The horizon).

A gateway writes one ID that is dated 25 s ahead. 17 s later its record is trimmed, and the log is told to stop
remembering IDs for ever, as after an upgrade. The gateway sends one late retry, and then new, rightly dated IDs.
With --control, the one ID is dated an hour ahead."""
from lab import *

cluster = Cluster(3).found()
cluster.must("retention", "--remember-ids", "forever", "--max-age", "1s", "--yes")
early = cluster.write()["id"]
ahead, began = 3600 if "--control" in sys.argv else 25, time.monotonic()
fast = uuid.UUID(int=new_id().int + (ahead * 1000 << 80))
need(cluster.write(id=fast)["outcome"] == "committed", "a plain write failed")
while time.monotonic() < began + 16:
    cluster.fill(1)
    time.sleep(0.5)
cluster.must("retention", "--remember-ids", "0", "--yes")
need(wait(lambda: cluster.write(id=early).get("reason") == "too_old", 5, 0.2), "the log did not forget its first ID")

answers = []
while time.monotonic() < began + 23:
    answer = cluster.write()
    answers.append(answer.get("reason", "committed"))
    time.sleep(0.2)
want("too_old" not in answers, f"{answers.count('too_old')} of {len(answers)} new, rightly dated IDs were answered too_old, before the log's time had reached the date of the fast one")
finish(f"all {len(answers)} new IDs committed")
