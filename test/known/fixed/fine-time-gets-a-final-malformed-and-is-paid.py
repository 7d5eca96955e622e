"""A caller of 0.5.0 sends its stored time with microseconds, as that manual allows. The transfer gets 202 from an outbox of 0.5.0 that is cut off.
Both outboxes are upgraded. The repeat at the other one must not get a final refusal for a transfer that is then paid, and a DELETE there must work.

With --control the time is in whole milliseconds. With --old the outboxes stay on 0.5.0."""
import outbox as library
from lab import *

cluster = Cluster(3).found()
line = Proxy(cluster)
first, second = Outbox(cluster, "--endpoint", line.url, name="first"), Outbox(cluster, name="second")
for box in first, second:
    need(box.start(program=WEIR_0_5_0) and box.put(f"hello-{box.port}", query="?wait=9s")[0] == 200, f"an outbox does not work: {box.last_words()}")
line.before = lambda path, body: (502, {}, b"bad gateway")
library.CREATED = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime()) + (".123Z" if "--control" in sys.argv else ".123456Z")
need(first.put("sale-1")[0] == 202 and first.put("sale-2")[0] == 202, "the first outbox did not take the transfers")
for box in first, second:
    box.stop(signal.SIGTERM)
    need(box.start(program=WEIR_0_5_0 if "--old" in sys.argv else WEIR), "an outbox did not start again")

code, answer = second.put("sale-1", query="?wait=5s")
cancel, why = second.cancel("sale-2")
line.before = lambda path, body: None
need(first.drained(60), "the first outbox did not drain")
paid = times_in_log(cluster)
want(code // 100 != 4 or not paid["sale-1"], f"the repeat of sale-1 got the final answer {code} {answer.get('reason')}, and the transfer was then paid")
want(cancel in (200, 202), f"the DELETE of the waiting sale-2 got {cancel} {why.get('reason')}, and it was paid {paid['sale-2']} times")
finish(f"the repeat got {code}, the DELETE {cancel}, and the log holds {dict(paid)}")
