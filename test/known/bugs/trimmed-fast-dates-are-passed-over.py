"""A range that holds the time of a trimmed record gets `trimmed` (R12). It takes about four minutes.

The clocks go 150 s ahead and then a day ahead, and are put right. Those records are trimmed. A range in the past, in which the first of them
is dated, is then read. With --control the clocks never go a day ahead."""
import datetime
from lab import *

cluster = Cluster(3, lab={}).found()
text = lambda t: datetime.datetime.fromtimestamp(t, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def write_under(offset):
    """The position and time of the first record that is dated by clocks with this error."""
    def dated():
        answer = cluster.write()
        date = cluster[0].call(f"/v1/lookup?gateway=shop&id={answer['id']}")[1].get("time")
        date = date and datetime.datetime.fromisoformat(date).timestamp()
        return date and abs(date - time.time() - offset) < 10 and (answer["position"], date)
    for v in cluster:
        v.faults(clock_offset_seconds=offset)
    found = wait(dated, 120, 1)
    need(found, "the records did not follow the clocks")
    return found


write_under(0)
position, date = write_under(150)
"--control" in sys.argv or write_under(86400)
right, now = write_under(0)
need(write_under(0)[1] < date - 3, "the clocks were put right too late")
time.sleep(date + 3 - time.time())
cluster.fill(2)
span = ["--since", text(date - 1), "--until", text(date + 1)]
need(position in [r["position"] for r in records(cluster, *span)], "the range lacks the record before the trim")
cluster.must("trim", "--through", right, "--yes")
read = wait(lambda: (done := cluster.weir("read", "--json", *span)).returncode != 3 and done, 20, 1)
need(read, "the validators did not agree on the time")
want(read.returncode == 6, f"position {position} is dated in a past range, which gave it before the trim; now `weir read` leaves it out and exits with {read.returncode}")
finish("the read said that the range reaches into trimmed records")
