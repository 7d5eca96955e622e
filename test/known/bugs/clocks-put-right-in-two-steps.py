"""The clocks fall two hours behind for a minute, are set to one hour behind for a minute, and are then put right. A read of that
time must hold what was written in it, and must not pass over trimmed records. With --control they are put right in one step.
With --ahead they are ahead instead. It takes over three minutes, since each jump must hold for one."""
import datetime
from lab import *

HOUR = 3600 if "--ahead" in sys.argv else -3600
cluster = Cluster(3, lab={}).found()
v = cluster[0]
now = lambda: datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def write():
    """The position of a new record, and how far its time is from the true one."""
    answer = cluster.write()
    need(answer["outcome"] == "committed", f"a write got {answer}")
    dated = wait(lambda: v.call(f"/v1/lookup?gateway=shop&id={answer['id']}")[1] or None, 10).get("time")
    return answer["position"], dated and datetime.datetime.fromisoformat(dated).timestamp() - time.time()


def set_clocks(offset):
    for each in cluster:
        each.faults(clock_offset_seconds=offset)
    need(wait(lambda: (error := write()[1]) is not None and abs(error - offset) < 30, 90, 2), "the records did not follow the clocks")


def read(since, until):
    found, start = set(), 0
    while True:
        code, page = wait(lambda: (got := v.call(f"/v1/records?since={since}&until={until}&from={start}"))[0] not in (0, 503) and got, 10)
        if code != 200:
            return page.get("reason")
        found |= {record["position"] for record in page["records"]}
        if page.get("done") or page["next"] > page["last"]:
            return found if page.get("done") else "not done"
        start = page["next"]


set_clocks(0)
morning = now()
early = [write()[0] for _ in range(10)]
noon = now()
time.sleep(0.1)
write()
for offset in [2 * HOUR] if "--control" in sys.argv else [2 * HOUR, HOUR]:
    set_clocks(offset)
    last = [write()[0] for _ in range(10)][-1]
evening = now()
time.sleep(1)
set_clocks(0)

written, found = set(range(early[0], last + 1)), read(morning, evening)
need(isinstance(found, set), f"the read got {found}")
want(written <= found, f"a read of the time in which {len(written)} records were written said done and left out {len(written - found)} of them")

ticket = v.call("/v1/admin", trim := {"trim": {"position": early[4]}})[1]["ticket"]
need(v.call(f"/v1/admin?ticket={ticket}", trim)[0] == 200, "the trim failed")
found = read(morning, noon)
want(found == "trimmed", f"after a trim of 5 of 10 rightly dated records, a read of their range said done with {len(set(found) & set(early))} of them, and not trimmed")
finish(f"the read held all {len(written)} records, and after a trim it said so")
