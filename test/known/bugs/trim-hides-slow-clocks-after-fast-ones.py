"""The clocks go a day ahead, then a day behind, and are put right. All but the slow spell is trimmed. A read of that time
must not pass over the trimmed records. With --control they never go ahead. It takes two minutes or more."""
import datetime
from lab import *

DAY = 86400
cluster = Cluster(3, lab={}).found()
now = lambda: datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def write_under(offset):
    """The position of the first record that is dated by clocks with this error."""
    def dated():
        answer = cluster.write()
        text = cluster[0].call(f"/v1/lookup?gateway=shop&id={answer['id']}")[1].get("time")
        return text and abs(datetime.datetime.fromisoformat(text).timestamp() - time.time() - offset) < 30 and answer.get("position")
    for v in cluster:
        v.faults(clock_offset_seconds=offset)
    position = wait(dated, 120, 2)
    need(position, "the records did not follow the clocks")
    return position


since = now()
write_under(0)
"--control" in sys.argv or write_under(DAY)
slow = write_under(-DAY)
write_under(-DAY)
for v in cluster:
    v.faults(clock_offset_seconds=0)
cluster.must("trim", "--through", slow, "--yes")
read = wait(lambda: (done := cluster.weir("read", "--json", "--since", since)).returncode != 3 and done, 30, 1)
need(read, "the validators did not agree on the time")
want(read.returncode == 6, f"{slow} records of the range are trimmed, and `weir read --since` exited with {read.returncode}")
finish("the read said that the range reaches into trimmed records")
